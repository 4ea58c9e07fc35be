#include "coordinator/status/takeover_counter.h"

#include <algorithm>

#include "cluster/keys.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kTakeoverRecordInterval = 500ms;
/// An ended run is kept for long, because another indexer may still hold its last load.
constexpr int kMaxEndedRunCount = 1000;
}  // namespace

TakeoverCounter::TakeoverCounter(Environment environment, const MixerMonitor& monitor,
                                 const RoomIndex& index)
    : environment_(environment),
      monitor_(monitor),
      index_(index),
      mirror_(environment, cluster::kTakeoverTotalsKey, [this](const auto& events) {
        if (events.empty()) return;
        totals_.ParseFromString(events.back().entry.value);
        revision_ = events.back().is_deleted ? 0 : events.back().entry.revision;
      }) {
  record_takeovers();
}

Detached TakeoverCounter::record_takeovers() {
  for (;;) {
    co_await environment_.scheduler.sleep_for(kTakeoverRecordInterval);
    if (!index_.is_loaded() || !mirror_.is_loaded()) continue;
    const pb::TakeoverTotals totals = compute_totals();
    if (totals.takeover_count() == get_count()) continue;
    const cluster::Transaction update{
        .conditions = {{cluster::kTakeoverTotalsKey, revision_}},
        .puts = {{cluster::kTakeoverTotalsKey, totals.SerializeAsString()}}};
    std::ignore = co_await environment_.key_value_store.commit(update);
  }
}

pb::TakeoverTotals TakeoverCounter::compute_totals() const {
  std::map<uint64_t, uint64_t> current_counts;
  for (const auto& [node_id, mixer] : monitor_.get_mixers())
    current_counts[mixer->node.incarnation()] = mixer->load ? mixer->load->takeover_count() : 0;
  pb::TakeoverTotals totals;
  totals.set_takeover_count(totals_.takeover_count());
  const auto add_run = [&](uint64_t incarnation, uint64_t recorded_count, uint64_t count) {
    if (count > recorded_count)
      totals.set_takeover_count(totals.takeover_count() + count - recorded_count);
    pb::TakeoverTotals::MixerRun& run = *totals.add_runs();
    run.set_incarnation(incarnation);
    run.set_takeover_count(std::max(count, recorded_count));
  };
  int64_t excess_count = totals_.runs_size() - std::ssize(current_counts) - kMaxEndedRunCount;
  for (const pb::TakeoverTotals::MixerRun& run : totals_.runs()) {
    const auto current = current_counts.extract(run.incarnation());
    if (current || --excess_count < 0)
      add_run(run.incarnation(), run.takeover_count(), current ? current.mapped() : 0);
  }
  for (const auto& [incarnation, count] : current_counts) {
    if (count != 0) add_run(incarnation, 0, count);
  }
  return totals;
}

}  // namespace cuckoo::coordinator
