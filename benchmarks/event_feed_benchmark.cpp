// What the event feed costs one etcd member at the peak's rate of writes, and how an indexer
// catches up after a cut from etcd. See docs/events.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "app/config/etcd_connection.h"
#include "cluster/commit_batcher.h"
#include "cluster/feed_events.h"
#include "cluster/prefix_split.h"
#include "coordinator/events/event_log.h"
#include "platform/tcp.h"
#include "tests/platform/real_etcd.h"

namespace cuckoo::benchmarks {
namespace {

using cluster::Revision;

// The peak: 2,500 writes of 3.3 kB a second, in 100 batches.
constexpr size_t kRoomCount = 40'000;
constexpr size_t kRecordBytes = 3300;
constexpr size_t kWritesPerBatch = 25;
constexpr Duration kBatchInterval = 10ms;
constexpr int kIndexerCount = 3;

class FeedBenchmark {
 public:
  explicit FeedBenchmark(bool stores_events) : stores_events_(stores_events) {}

  void measure_steady_state(Duration duration) {
    for (int index = 0; index < kIndexerCount; ++index) {
      watch_store_.watch(cluster::kRoomPrefix, cluster::KeyValueStore::kCurrentRevision,
                         [](const auto&) {});
      if (!stores_events_) continue;
      watch_store_.watch(cluster::kEventPrefix, cluster::KeyValueStore::kCurrentRevision,
                         [this, index](const auto& changes) {
                           if (index == 0) log_.apply_changes(changes);
                         });
    }
    etcd_.wait_for(loop_.sleep_for(1s));
    maintain_log();
    write_batches();
    const auto measure_cpu = [&] {
      return etcd_.cluster.get_members()[0].process.measure_usage().cpu_time;
    };
    const Duration start_cpu = measure_cpu();
    etcd_.wait_for(loop_.sleep_for(duration));
    fmt::print("etcd used {:.3f} cores; ",
               to_seconds(measure_cpu() - start_cpu) / to_seconds(duration));
    print_commits();
  }

  void measure_catch_up(Duration cut_duration) {
    write_batches();
    etcd_.wait_for(loop_.sleep_for(cut_duration));
    print_commits();
    const Time start_time = loop_.now();
    auto catch_up = stores_events_ ? list_events() : replay_history();
    const Status status = etcd_.wait_for(std::move(catch_up));
    fmt::print("{} after {:.1f} s; meanwhile ", status ? "caught up" : status.error().message,
               to_seconds(loop_.now() - start_time));
    print_commits();
  }

 private:
  Detached write_batches() {
    pb::RoomRecord record;
    pb::RoomEvent& event = *record.add_recent_events();
    event.mutable_command()->set_kind(pb::COMMAND_SET_READY);
    event.mutable_command()->set_user_id("0f8fad5b-d9cb-469f-a165-70867728950e");
    for (Time time = loop_.now();; time += kBatchInterval) {
      co_await loop_.sleep_for(time - loop_.now());
      for (size_t index = 0; index < kWritesPerBatch; ++index) {
        const RoomId room_id = ++write_count_ % kRoomCount * 0x9e3779b97f4a7c15;
        record.mutable_state()->set_room_id(room_id);
        event.set_sequence(write_count_);
        event.mutable_command()->set_id(room_id + write_count_);
        // The condition holds, and costs what the compare-and-swap does.
        cluster::Transaction write{
            .conditions = {{cluster::get_closed_room_key(room_id), 0}},
            .puts = {{cluster::get_room_key(room_id), std::string(kRecordBytes, 'x')}}};
        if (stores_events_)
          cluster::add_room_events(write_count_, {}, record, std::chrono::system_clock::now(),
                                   write);
        commit_write(std::move(write));
      }
    }
  }

  Detached commit_write(cluster::Transaction write) {
    const Time start_time = loop_.now();
    const Result<Revision> revision = co_await etcd_.store.commit(std::move(write));
    latencies_.push_back(loop_.now() - start_time);
    failure_count_ += revision ? 0 : 1;
    if (revision) last_revision_ = std::max(last_revision_, *revision);
  }

  Detached maintain_log() {
    for (;;) {
      co_await loop_.sleep_for(100ms);
      std::vector<Future<Result<Revision>>> commits;
      for (cluster::Transaction& rewrite : log_.plan_rewrites(16))
        commits.push_back(watch_store_.commit(std::move(rewrite)));
      for (auto& commit : commits) std::ignore = co_await commit;
    }
  }

  Future<Status> list_events() {
    Revision revision = 0;
    for (const std::string& prefix : cluster::split_prefix(cluster::kEventPrefix)) {
      for (cluster::RangeRequest request{.prefix = prefix, .limit = 5000};;) {
        request.revision = revision;
        const Result<cluster::RangePage> page = co_await watch_store_.get_range(request);
        if (!page) co_return page.error();
        revision = page->revision;
        if (!page->has_more) break;
        request.start_after = page->entries.back().key;
      }
    }
    co_return Status();
  }

  Future<Status> replay_history() {
    const Promise<Status> outcome;
    loop_.schedule_after(
        120s, [outcome] { outcome.resolve(Error{ErrorCode::kUnavailable, "still behind"}); });
    replay_until_current(outcome);
    return outcome.get_future();
  }

  Detached replay_until_current(Promise<Status> outcome) {
    for (Revision revision = 1;; co_await loop_.sleep_for(100ms)) {
      const cluster::KeyValueStore::WatchHandler handler = [&](const auto& changes) {
        revision = changes.back().entry.revision;
        if (revision >= last_revision_) outcome.resolve({});
      };
      std::ignore = co_await watch_store_.watch(cluster::kRoomPrefix, revision, handler);
    }
  }

  void print_commits() {
    std::ranges::sort(latencies_);
    const auto get_percentile_ms = [&](size_t percent) {
      return latencies_.empty()
                 ? 0
                 : to_milliseconds(latencies_[(latencies_.size() - 1) * percent / 100]);
    };
    fmt::print("{} writes, {} failed, p50 {:.0f} ms, p99 {:.0f} ms\n", latencies_.size(),
               std::exchange(failure_count_, 0), get_percentile_ms(50), get_percentile_ms(99));
    latencies_.clear();
  }

  const bool stores_events_;
  etcd::RealEtcd etcd_;
  platform::EventLoop& loop_ = etcd_.loop;
  const config::NodeConfig config_ = etcd_.cluster.create_node_config();
  etcd::Client watch_client_{loop_, platform::create_tcp_connector(loop_),
                             *create_etcd_tls_context(config_), config_.etcd_endpoints};
  etcd::EtcdStore watch_store_{watch_client_, cluster::CommitBatcher::kCoordinatorLinger};
  coordinator::EventLog log_;
  uint32_t write_count_ = 0;
  Revision last_revision_ = 0;
  std::vector<Duration> latencies_;
  size_t failure_count_ = 0;
};

}  // namespace
}  // namespace cuckoo::benchmarks

int main(int argc, char** argv) {
  CLI::App app("Writes room records to one etcd member at the peak's rate");
  int duration_s = 30;
  bool omits_events = false;
  bool measures_cut = false;
  app.add_option("--duration-s", duration_s, "Of the measurement, or of the cut")
      ->check(CLI::Range(1, 600));
  app.add_flag("--cut", measures_cut, "Write without an indexer, and time one that catches up");
  app.add_flag("--no-events", omits_events, "Store no events; catch up by replaying the history");
  CLI11_PARSE(app, argc, argv);
  cuckoo::benchmarks::FeedBenchmark benchmark(!omits_events);
  const std::chrono::seconds duration(duration_s);
  measures_cut ? benchmark.measure_catch_up(duration) : benchmark.measure_steady_state(duration);
}
