#include "coordinator/events/event_mirror.h"

#include <fmt/core.h>

#include "cluster/keys.h"

namespace cuckoo::coordinator {
namespace {

/// etcd visits all remaining keys for each page, and a long outage leaves a key for each command.
constexpr size_t kEventListingPageSize = 5000;

}  // namespace

EventMirror::EventMirror(Environment environment, size_t capacity)
    : environment_(environment), log_(capacity), barrier_(environment, cluster::kEventBarrierKey) {}

void EventMirror::start_watch() {
  mirror_ = std::make_unique<cluster::PrefixMirror>(
      environment_, cluster::kEventPrefix, std::bind_front(&EventMirror::apply_changes, this),
      cluster::PrefixMirror::Resumption::kReplay, kEventListingPageSize);
}

void EventMirror::apply_changes(const std::vector<cluster::WatchEvent>& changes) {
  log_.apply_changes(changes);
  archive_index_.apply_changes(changes);
  if (mirror_->is_listing()) incarnation_ = fmt::format("{:x}", mirror_->get_revision_offset());
  end_revision_ = mirror_->get_revision();
  barrier_.record_progress(changes, end_revision_);
  for (const auto& [reader_id, promise] : std::exchange(waiting_readers_, {})) promise.resolve({});
}

Future<> EventMirror::wait_for_change(Time deadline) {
  const uint64_t reader_id = next_reader_id_++;
  environment_.scheduler.schedule_at(deadline, [this, reader_id] {
    if (const auto reader = waiting_readers_.extract(reader_id)) reader.mapped().resolve({});
  });
  return waiting_readers_[reader_id].get_future();
}

Future<cluster::Revision> commit_plans(cluster::KeyValueStore& key_value_store,
                                       std::vector<cluster::Transaction> transactions) {
  std::vector<Future<Result<cluster::Revision>>> commits;
  commits.reserve(transactions.size());
  for (cluster::Transaction& transaction : transactions)
    commits.push_back(key_value_store.commit(std::move(transaction)));
  cluster::Revision last_revision = 0;
  for (auto& commit : commits) {
    const Result<cluster::Revision> revision = co_await commit;
    if (revision) last_revision = std::max(last_revision, *revision);
  }
  co_return last_revision;
}

}  // namespace cuckoo::coordinator
