#include <gmock/gmock.h>

#include "app/config/client_config.h"
#include "app/config/node_config.h"
#include "app/config/secret_file.h"
#include "platform/files.h"

namespace cuckoo::config {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ConfigTest : public testing::Test {
 public:
  const std::filesystem::path& write_file(const std::string& content) {
    EXPECT_TRUE(platform::write_private_file(path, content));
    return path;
  }
  Status load_node_config(const std::string& content) {
    return load_settings(write_file(content), bind_node_settings(config));
  }

  platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  std::filesystem::path path = *directory / "file";
  NodeConfig config{Role::kMixer};
};

TEST_F(ConfigTest, ReadsAFileSavedOnWindows) {
  ASSERT_TRUE(
      load_node_config("\xef\xbb\xbfthreads = 2\r\ncluster_secret_file = 'a/b'\r\n"
                       "media_listen = \"[::1]:1\""));
  EXPECT_EQ(config.threads, 2);
  EXPECT_EQ(config.cluster_secret_file, *directory / "a/b");
  EXPECT_THAT(config.media_listen, ElementsAre("[::1]:1"));
}

TEST_F(ConfigTest, RefusesATildePathUnlessItExists) {
  config = NodeConfig(Role::kStore);
  const Status status = load_node_config("data_dir = '~/x'");
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("is not expanded"));
  create_directories(*directory / "~/x");
  ASSERT_TRUE(load_node_config("data_dir = '~/x'"));
  EXPECT_EQ(config.data_dir, *directory / "~/x");
}

TEST_F(ConfigTest, NamesTheLineAndKeyOfAnError) {
  for (const auto& [content, expected] : std::vector<std::pair<std::string, std::string>>{
           {"\ndata_dir = 'x'", "file:2: unknown key \"data_dir\""},
           {"threads = -1", "file:1: threads must be an integer"},
           {"threads = 1.0", "file:1: threads must be an integer"},
           {"listen = 7", "listen must be a quoted string"},
           {"etcd_endpoints = [1]", "etcd_endpoints must be an array of quoted strings"},
           {"\n\nid = unquoted", "file:3: "},
           {std::string("\xff\xfei\0", 4), "UTF-16"}}) {
    EXPECT_THAT(load_node_config(content).error().message, HasSubstr(expected));
  }
}

TEST_F(ConfigTest, RefusesAKeyOfManyParts) {
  std::string key = "a";
  while (key.size() < 2 * 4096) key += ".a";
  EXPECT_THAT(load_node_config(key + " = 1").error().message, HasSubstr("unknown key"));
  while (key.size() < 2 * 200'000) key += ".a";
  EXPECT_THAT(load_node_config(key + " = 1").error().message, HasSubstr("nested too deeply"));
}

TEST_F(ConfigTest, LoadsWhatItSaved) {
  ASSERT_TRUE(save_client_config(path, {{"https://[::1]/"}, "a\"b\\\n", "/é 'c'"}));
  const ClientConfig loaded = *load_client_config(path);
  EXPECT_THAT(loaded.coordinators, ElementsAre("https://[::1]"));
  EXPECT_EQ(loaded.api_key, "a\"b\\\n");
  EXPECT_EQ(loaded.ca_file, "/é 'c'");
}

TEST_F(ConfigTest, RefusesMalformedCoordinatorUrls) {
  for (const std::string url :
       {"localhost:1", "http://", "http://a:", "http://a:65536", "http://a/b?c"}) {
    EXPECT_THAT(load_client_config(write_file("coordinators = '" + url + "'")).error().message,
                HasSubstr("coordinators: URL \"" + url));
  }
}

TEST_F(ConfigTest, LoadsOnlyLongSecretsFromPrivateFiles) {
  const std::string first(32, 'a');
  const std::string second(64, 'b');
  EXPECT_THAT(*load_secrets("key", write_file("\xef\xbb\xbf" + first + " \r\n\r\n" + second)),
              ElementsAre(first, second));
  permissions(path, std::filesystem::perms::others_read, std::filesystem::perm_options::add);
  EXPECT_THAT(load_secrets("key", path).error().message, HasSubstr("chmod 600"));
  EXPECT_THAT(load_secrets("key", write_file("short")).error().message, HasSubstr("at least 32"));
  EXPECT_THAT(load_secrets("key", write_file("\n")).error().message, HasSubstr("is empty"));
}

TEST_F(ConfigTest, ACommentOrSeparatorIsNoSecret) {
  const std::string secret(32, 'a');
  for (const std::string& comment :
       {"#" + std::string(40, '-'), "#" + std::string(32, 'b'), std::string("  # Clé de test")}) {
    const auto secrets =
        load_secrets("key", write_file(std::string(comment).append("\r\n" + secret)));
    ASSERT_TRUE(secrets) << comment;
    EXPECT_THAT(*secrets, ElementsAre(secret));
    EXPECT_FALSE(load_secrets("key", write_file(comment)));
  }
  const auto secrets = load_secrets("key", write_file(secret + "\n\n" + std::string(40, '=')));
  ASSERT_FALSE(secrets);
  EXPECT_THAT(secrets.error().message, HasSubstr("file:3: "));
}

}  // namespace
}  // namespace cuckoo::config
