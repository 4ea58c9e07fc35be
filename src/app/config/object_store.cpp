#include "app/config/object_store.h"

#include "app/config/secret_file.h"
#include "objects/backends/directory_store.h"
#include "objects/backends/s3_store.h"

namespace cuckoo::config {
namespace {

Result<std::unique_ptr<objects::ObjectStore>> open_bucket(platform::EventLoop& loop,
                                                          const NodeConfig& config) {
  if (!config.objects_dir.empty()) return make_setting_error("s3_url", "excludes objects_dir");
  const auto credentials = load_secrets("s3_credentials_file", config.s3_credentials_file);
  if (!credentials) return credentials.error();
  if (credentials->front().find(':') == std::string::npos)
    return make_setting_error("s3_credentials_file", "expected ACCESS_KEY_ID:SECRET_ACCESS_KEY");
  auto store = objects::open_s3_store(
      loop, {config.s3_url, config.s3_region, credentials->front(), config.s3_ca_file});
  if (!store) return make_setting_error("s3_url", store.error().message);
  return store;
}

}  // namespace

Result<std::unique_ptr<objects::ObjectStore>> open_object_store(platform::EventLoop& loop,
                                                                const NodeConfig& config) {
  if (!config.s3_url.empty()) return open_bucket(loop, config);
  if (config.objects_dir.empty()) return {nullptr};
  auto store = objects::open_directory_store(loop, config.objects_dir);
  if (!store) return make_setting_error("objects_dir", store.error().message);
  return store;
}

}  // namespace cuckoo::config
