#include <malloc.h>

#include "app/node/service.h"
#include "app/node/store_flag_files.h"
#include "store/replica/store_node.h"

namespace cuckoo::node {
namespace {

store::StoreOptions choose_store_options(const config::NodeConfig& config) {
  store::StoreOptions options{.retention = std::chrono::days(config.retention_days)};
  const auto override_option = [](auto& option, uint32_t value, auto unit) {
    if (value != 0) option = value * unit;
  };
  override_option(options.absent_timeout, config.absent_timeout_s, 1s);
  override_option(options.lost_timeout, config.lost_timeout_s, 1s);
  override_option(options.repair_bytes_per_second, config.repair_mb_per_s, 1e6);
  override_option(options.scrub_bytes_per_second, config.scrub_mb_per_s, 1e6);
  override_option(options.scrub_interval, config.scrub_interval_s, 1s);
  return options;
}

/// By default, glibc keeps the memory of a repair or a backlog in each thread's arena, and yet
/// returns and faults in the pages of ordinary requests again and again.
Detached trim_heap_periodically(Scheduler& scheduler) {
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  while (true) {
    co_await scheduler.sleep_for(5s);
    malloc_trim(0);
  }
}

class StoreService final : public Service {
 public:
  Status start(const ServiceContext& context) {
    const config::NodeConfig& config = context.config;
    if (config.data_dir.empty()) return config::make_setting_error("data_dir", "is required");
    if (config.retention_days > 36500) {
      return config::make_setting_error("retention_days", "exceeds 36500; 0 keeps takes forever");
    }
    trim_heap_periodically(context.environment.scheduler);
    const auto open_disk = [](const std::filesystem::path& directory, store::PostFunction post) {
      return store::open_disk_chunk_store(directory, std::move(post));
    };
    auto chunk_store = context.platform.wrap_chunk_store_factory(open_disk)(
        config.data_dir,
        std::bind_front(&platform::EventLoop::post_callback, &context.platform.get_loop()));
    if (!chunk_store) return chunk_store.error();
    chunk_store_ = std::move(*chunk_store);
    store::StoreOptions options = choose_store_options(config);
    const auto flag_files = read_flag_files(config.data_dir, options);
    if (!flag_files) return config::make_setting_error("data_dir", flag_files.error().message);
    store_node_ =
        store::create_store_node(context.environment, context.directory, *chunk_store_, options);
    maintain_flag_files(context.environment.scheduler, *store_node_, config.data_dir, *flag_files);
    return {};
  }

  [[nodiscard]] bool is_ready() const override { return store_node_->is_ready(); }
  void collect_metrics(Metrics& metrics) const override { store_node_->collect_metrics(metrics); }

 private:
  std::unique_ptr<store::StoreNode> store_node_;
  /// Destroyed first, so that no disk thread runs a job of a destroyed node.
  std::unique_ptr<store::ChunkStore> chunk_store_;
};

}  // namespace

Result<std::unique_ptr<Service>> create_store_service(const ServiceContext& context) {
  return start_service<StoreService>(context);
}

}  // namespace cuckoo::node
