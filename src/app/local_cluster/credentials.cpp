#include "app/local_cluster/credentials.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <map>

#include "base/datagram.h"
#include "base/random.h"
#include "base/text.h"
#include "platform/files.h"
#include "platform/server/certificate.h"

namespace cuckoo::local_cluster {
namespace {

namespace fs = std::filesystem;

using platform::create_identity;
using platform::Identity;

using FileContents = std::map<fs::path, std::string>;

void add_identity_files(const Identity& identity, const platform::TlsFiles& paths,
                        FileContents& files) {
  const std::shared_ptr<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free);
  const auto take_text = [&] {
    std::string text(BIO_pending(buffer.get()), '\0');
    BIO_read(buffer.get(), text.data(), text.size());
    return text;
  };
  PEM_write_bio_X509(buffer.get(), identity.certificate.get());
  files[paths.certificate_file] = take_text();
  PEM_write_bio_PrivateKey(buffer.get(), identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  files[paths.key_file] = take_text();
}

Identity create_authority(const std::string& name) {
  return create_identity(name, nullptr,
                         {{NID_basic_constraints, "critical,CA:TRUE"},
                          {NID_key_usage, "critical,keyCertSign"},
                          {NID_subject_key_identifier, "hash"}});
}

FileContents create_credential_files(const fs::path& directory, const std::string& member_names) {
  const CredentialFiles paths(directory);
  FileContents files;
  SecureRandom random;
  for (const fs::path& path : {paths.cluster_secret, paths.api_key, paths.metrics_token}) {
    files[path] =
        fmt::format("{:016x}{:016x}{:016x}{:016x}\n", random(), random(), random(), random());
  }
  const Identity authority = create_authority("Cuckoo Stage etcd authority");
  add_identity_files(authority, {"", paths.etcd_member.ca_file, directory / "etcd-ca.key"}, files);
  add_identity_files(create_identity("etcd member", &authority,
                                     {{NID_ext_key_usage, "serverAuth,clientAuth"},
                                      {NID_subject_alt_name, member_names}}),
                     paths.etcd_member, files);
  add_identity_files(
      create_identity("cuckoo node", &authority, {{NID_ext_key_usage, "clientAuth"}}),
      paths.etcd_client, files);
  return files;
}

Result<std::string> format_alternative_names(const std::vector<std::string>& hosts) {
  // etcd's JSON gateway connects to its own member over loopback.
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  for (const std::string& host : hosts) {
    const bool is_ip =
        parse_socket_address(host + ":1") || parse_socket_address("[" + host + "]:1");
    const auto is_name_character = [](uint8_t character) {
      return std::isalnum(character) != 0 || character == '-' || character == '.';
    };
    if (host.empty() || host[0] == '[' ||
        !(is_ip || std::ranges::all_of(host, is_name_character))) {
      return Error{ErrorCode::kInvalidArgument,
                   "etcd host " + quote_text(host) + " is not a host name or an IP address"};
    }
    names += (is_ip ? ",IP:" : ",DNS:") + host;
  }
  return names;
}

}  // namespace

CredentialFiles::CredentialFiles(const fs::path& directory)
    : cluster_secret(directory / "cluster-secret"),
      api_key(directory / "api-key"),
      metrics_token(directory / "metrics-token"),
      etcd_member{directory / "etcd-ca.pem", directory / "etcd-member.pem",
                  directory / "etcd-member.key"},
      etcd_client{etcd_member.ca_file, directory / "etcd-client.pem",
                  directory / "etcd-client.key"} {}

Status generate_credentials(const fs::path& directory, const std::vector<std::string>& etcd_hosts) {
  const Result<std::string> member_names = format_alternative_names(etcd_hosts);
  if (!member_names) return member_names.error();
  const fs::path parent = (fs::current_path() / directory / "..").lexically_normal();
  if (Status status = platform::create_directories(parent); !status) return status;
  const Result<platform::TemporaryDirectory> staging = platform::create_temporary_directory(parent);
  if (!staging) return staging.error();
  for (const auto& [path, content] : create_credential_files(**staging, *member_names)) {
    if (Status status = platform::write_private_file(path, content); !status) return status;
  }
  if (std::rename((*staging)->c_str(), directory.c_str()) == 0) return platform::sync_path(parent);
  return platform::make_errno_error("create " + quote_text(directory.string()));
}

Result<platform::TlsFiles> provide_server_certificate(const fs::path& directory,
                                                      const std::string& ip) {
  // Apple's systems refuse a server certificate that is valid for over 825 days.
  constexpr int kValidityDays = 800;
  const platform::TlsFiles paths{directory / "ca.pem", directory / "server.pem",
                                 directory / "server.key"};
  std::error_code error;
  // The certificate is written last.
  const fs::file_time_type write_time = fs::last_write_time(paths.certificate_file, error);
  if (!error &&
      fs::file_time_type::clock::now() < write_time + std::chrono::days(kValidityDays - 30))
    return paths;
  const Identity authority = create_authority("Cuckoo Stage at " + ip);
  FileContents files;
  add_identity_files(authority, {"", paths.ca_file, ""}, files);
  add_identity_files(
      create_identity(ip, &authority,
                      {{NID_ext_key_usage, "serverAuth"}, {NID_subject_alt_name, "IP:" + ip}},
                      kValidityDays),
      paths, files);
  Status status = platform::create_directories(directory);
  for (const fs::path& path : {paths.ca_file, paths.key_file, paths.certificate_file}) {
    if (status) status = platform::write_private_file(path, files.at(path));
  }
  if (!status) return status.error();
  return paths;
}

}  // namespace cuckoo::local_cluster
