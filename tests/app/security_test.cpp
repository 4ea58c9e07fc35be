#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <csignal>

#include "app/local_cluster/local_cluster.h"
#include "platform/http_client.h"
#include "platform/server/tls_transport.h"
#include "tests/app/command_fixture.h"

namespace cuckoo {
namespace {

using local_cluster::LocalCluster;
using testing::HasSubstr;

TEST_F(RealProcessCommandTest, NodesRefuseUnsafeAndMalformedSettings) {
  const std::vector<std::string> generate{"secrets", "generate", "--output-dir",
                                          *directory / "secrets"};
  ASSERT_EQ(run_command(generate).exit_status, 0);
  EXPECT_THAT(run_command(generate).output, HasSubstr("not empty"));
  const local_cluster::CredentialFiles files(*directory / "secrets");
  const std::string api_key_flag = "--api-key-file=" + files.api_key.string();
  const std::filesystem::path config_file = *directory / "node.toml";
  local_cluster::PortAllocator ports(*parse_socket_address("127.0.0.1:0"));
  ASSERT_TRUE(platform::write_private_file(
      config_file,
      "listen = '127.0.0.1:0'\ncluster_secret_file = 'secrets/cluster-secret'\n"
      "etcd_endpoints = 'http://" +
          format_socket_address(*ports.allocate_ports(1)) + "'"));
  const std::filesystem::path ambiguous_file = *directory / "ambiguous";
  ASSERT_TRUE(platform::write_private_file(
      ambiguous_file, "#" + std::string(32, 'a') + "\n" + std::string(32, 'b')));

  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{"store"}, "data_dir (--data-dir): is required"},
      {{"store", "--cluster-secret-file", ""}, "cluster_secret_file"},
      {{"store", "--cluster-secret-file", ambiguous_file}, "ambiguous:1: this line could be"},
      {{"store", "--listen=7410"}, "listen (--listen)"},
      {{"store", "--advertise=0.0.0.0:1"}, "advertise (--advertise)"},
      {{"store", "--id=a/b"}, "id (--id)"},
      {{"store", "--etcd-endpoints=http://etcd.invalid:2379"}, "needs https and etcd_cert_file"},
      {{"mixer", "--media-listen=0.0.0.0:0"}, "media_advertise"},
      {{"mixer", "--media-listen=127.0.0.1:65535", "--threads=2"}, "exceed 65535"},
      {{"mixer", "--media-listen=127.0.0.1:0", "--threads=1", "--metrics-listen=0.0.0.0:0"},
       "metrics_token_file"},
      {{"coordinator"}, "api_key_file"},
      {{"coordinator", api_key_flag, "--api-listen=0.0.0.0:0"}, "tls_cert_file"},
      {{"coordinator", api_key_flag, "--tls-cert-file=absent"}, "No such file"},
      {{"coordinator", api_key_flag, "--tls-cert-file=absent"}, "tls_cert_file"},
      {{"store", "--etcd-ca-file=absent"}, "etcd_ca_file"},
  };
  for (auto [arguments, expected] : cases) {
    arguments.insert(arguments.end(), {"--config", config_file});
    const Outcome outcome = run_command(arguments);
    EXPECT_EQ(outcome.exit_status, 2) << expected;
    EXPECT_THAT(outcome.output, HasSubstr(expected));
  }
}

TEST_F(RealProcessCommandTest, NodeLinkRefusesAServerThatPresentsACertificate) {
  ASSERT_TRUE(local_cluster::generate_credentials(*directory / "secrets", {}));
  const platform::TlsContext tls = *platform::create_server_tls_context(
      local_cluster::CredentialFiles(*directory / "secrets").etcd_member);
  platform::EventLoop loop;
  const auto listener =
      listen_tcp(loop, *parse_socket_address("127.0.0.1:0"), tls, [](const auto&) {});
  platform::TlsTransport transport(loop, create_tcp_connector(loop), {protocol::Key{}});
  const Result<std::string> reply = loop.run_until_ready(
      transport.call_method(format_socket_address((*listener)->get_address()), "method", "", 30s));
  EXPECT_THAT(reply.error().message, HasSubstr("certificate verify failed"));
}

TEST_F(RealProcessCommandTest, TlsServerHonoursAClientsMaximumFragmentLength) {
  ASSERT_TRUE(local_cluster::generate_credentials(*directory / "secrets", {}));
  const platform::TlsFiles files =
      local_cluster::CredentialFiles(*directory / "secrets").etcd_member;
  const platform::TlsContext client_tls = *platform::create_client_tls_context(files);
  SSL_CTX_set_tlsext_max_fragment_length(client_tls.get(), TLSEXT_max_fragment_length_512);
  const std::string expected(40'000, 'x');
  platform::EventLoop loop;
  const auto listener = listen_tcp(
      loop, *parse_socket_address("127.0.0.1:0"), *platform::create_server_tls_context(files),
      [&](const platform::StreamPointer& stream) { stream->write_all(expected); });
  const auto connector = create_tcp_connector(loop);
  const auto stream = loop.run_until_ready(connector->connect(
      format_socket_address((*listener)->get_address()), client_tls, loop.now() + 30s));
  ASSERT_TRUE(stream) << stream.error().message;
  std::string received;
  while (received.size() < expected.size()) {
    const Result<std::string_view> part = loop.run_until_ready((*stream)->read_some());
    ASSERT_TRUE(part && !part->empty());
    received += *part;
  }
  EXPECT_EQ(received, expected);
}

TEST_F(RealProcessCommandTest, TlsClientTrustsTheDefaultBundleFile) {
  ASSERT_TRUE(local_cluster::generate_credentials(*directory / "secrets", {}));
  const platform::TlsFiles files =
      local_cluster::CredentialFiles(*directory / "secrets").etcd_member;
  platform::EventLoop loop;
  const auto listener = listen_tcp(loop, *parse_socket_address("127.0.0.1:0"),
                                   *platform::create_server_tls_context(files),
                                   [](const platform::StreamPointer&) {});
  const auto connector = create_tcp_connector(loop);
  const auto can_connect = [&] {
    return static_cast<bool>(loop.run_until_ready(
        connector->connect(format_socket_address((*listener)->get_address()),
                           *platform::create_client_tls_context({}), loop.now() + 30s)));
  };
  EXPECT_FALSE(can_connect());
  setenv("SSL_CERT_FILE", files.ca_file.c_str(), 1);
  EXPECT_TRUE(can_connect());
  unsetenv("SSL_CERT_FILE");
}

class RealProcessSecureClusterTest : public RealProcessCommandTest {
 public:
  void SetUp() override { ASSERT_TRUE(cluster.plan_nodes()); }

  Outcome create_room(const config::ClientConfig& config) {
    EXPECT_TRUE(save_client_config(*directory / "client.toml", config));
    return run_command({"room", "create", "--config", *directory / "client.toml"});
  }

  LocalCluster cluster{{*directory, program, 1, 3, 1}};
  const local_cluster::CredentialFiles& files = cluster.get_etcd().get_credentials();
};

TEST_F(RealProcessSecureClusterTest, ServesTheApiOverTlsAndMetricsToATokenHolder) {
  config::NodeConfig& coordinator = cluster.get_node("coordinator-0").config;
  coordinator.tls_cert_file = files.etcd_member.certificate_file;
  coordinator.tls_key_file = files.etcd_member.key_file;
  coordinator.metrics_token_file = files.api_key;
  ASSERT_TRUE(cluster.start_nodes() && cluster.wait_until_ready());
  config::ClientConfig config{{"https://" + coordinator.api_listen},
                              cluster.get_client_config().api_key};
  EXPECT_THAT(create_room(config).output, HasSubstr("certificate verify failed"));
  config.ca_file = files.etcd_member.ca_file;
  EXPECT_EQ(create_room(config).exit_status, 0);

  platform::EventLoop loop;
  const auto client = platform::create_http_client(loop);
  for (const auto& [token, expected] : {std::pair(config.api_key, 200), {"wrong", 401}}) {
    const http::Request request{"GET", "/metrics", {{"authorization", "Bearer " + token}}};
    const auto response =
        (*client)->send_request("http://" + coordinator.metrics_listen, request, 30s);
    EXPECT_EQ(loop.run_until_ready(response)->status, expected);
  }
}

TEST_F(RealProcessSecureClusterTest, WorksHalfwayThroughASecretRotation) {
  const std::string old_secret = *platform::read_file(files.cluster_secret);
  const std::string new_secret = std::string(32, 'n') + "\n";
  ASSERT_TRUE(platform::write_private_file(files.cluster_secret, old_secret + new_secret));
  ASSERT_TRUE(platform::write_private_file(*directory / "rotated", new_secret + old_secret));
  for (const char* id : {"mixer-0", "store-1"}) {
    cluster.get_node(id).config.cluster_secret_file = *directory / "rotated";
  }
  ASSERT_TRUE(cluster.start_nodes() && cluster.wait_until_ready());
  EXPECT_EQ(create_room(cluster.get_client_config()).exit_status, 0);
}

}  // namespace
}  // namespace cuckoo
