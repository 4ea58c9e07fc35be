#include "app/config/object_store.h"

#include "objects/backends/directory_store.h"

namespace cuckoo::config {

Result<std::unique_ptr<objects::ObjectStore>> open_object_store(platform::EventLoop& loop,
                                                                const NodeConfig& config) {
  if (config.objects_dir.empty()) return {nullptr};
  auto store = objects::open_directory_store(loop, config.objects_dir);
  if (!store) return make_setting_error("objects_dir", store.error().message);
  return store;
}

}  // namespace cuckoo::config
