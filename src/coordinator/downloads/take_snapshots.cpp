#include "coordinator/downloads/take_snapshots.h"

#include "store/client/take_annotations.h"

namespace cuckoo::coordinator {
namespace {

bool is_same_version(const store::TakeVersion& left, const store::TakeVersion& right) {
  return left.revision == right.revision && left.manifest_id == right.manifest_id &&
         left.erased_member_ids == right.erased_member_ids &&
         store::includes_annotations(left.annotations, right.annotations) &&
         store::includes_annotations(right.annotations, left.annotations);
}

}  // namespace

api::Mix parse_saved_mix(const std::string& stored_mix, const api::Take& take) {
  api::Mix mix;
  mix.ParseFromString(stored_mix);
  auto& singers = *mix.mutable_singers();
  const auto is_absent = [&](const api::SingerMix& singer) {
    return std::ranges::count(take.stems(), singer.member_id(), &api::Stem::member_id) == 0;
  };
  singers.erase(std::remove_if(singers.begin(), singers.end(), is_absent), singers.end());
  return mix;
}

TakeSnapshots::TakeSnapshots(Scheduler& scheduler, store::StoreClient& store, TakeLoader load_take)
    : scheduler_(scheduler), store_(store), load_take_(std::move(load_take)) {
  expire_entries();
}

Future<Result<SnapshotPointer>> TakeSnapshots::get_snapshot(TakeId take_id, uint32_t revision) {
  const auto [waiters, is_first] = waiters_.try_emplace({take_id, revision});
  Future<Result<SnapshotPointer>> snapshot = waiters->second.emplace_back().get_future();
  if (is_first) serve_waiters({take_id, revision});
  return snapshot;
}

Detached TakeSnapshots::serve_waiters(Key key) {
  while (!waiters_[key].empty()) {
    const auto waiters = std::exchange(waiters_[key], {});
    const Result<SnapshotPointer> snapshot = co_await read_snapshot(key);
    for (const auto& waiter : waiters) waiter.resolve(snapshot);
  }
  waiters_.erase(key);
}

Future<Result<SnapshotPointer>> TakeSnapshots::read_snapshot(Key key) {
  Result<store::TakeVersion> version = co_await store_.get_take_version(key.first);
  if (const auto slot = entries_by_key_.find(key);
      version && slot != entries_by_key_.end() &&
      is_same_version(slot->second->snapshot->version, *version)) {
    slot->second->use_time = scheduler_.now();
    entries_.splice(entries_.end(), entries_, slot->second);
    co_return slot->second->snapshot;
  }
  remove_entry(key);
  if (!version) co_return version.error();
  // This can show a later erasure, whose version then replaces the entry.
  Result<api::Take> take = co_await load_take_(
      key.first, key.second == store::kNewestRevision ? version->revision : key.second);
  if (!take) co_return take.error();
  const auto snapshot = std::make_shared<TakeSnapshot>();
  snapshot->mix = parse_saved_mix(version->annotations.mix(), *take);
  snapshot->take = std::move(*take);
  snapshot->version = std::move(*version);
  const size_t byte_count = snapshot->take.SpaceUsedLong() + snapshot->mix.SpaceUsedLong() +
                            snapshot->version.annotations.SpaceUsedLong();
  entries_by_key_[key] =
      entries_.insert(entries_.end(), {key, snapshot, byte_count, scheduler_.now()});
  total_bytes_ += byte_count;
  while (total_bytes_ > kMaxTotalBytes) remove_entry(entries_.front().key);
  co_return SnapshotPointer(snapshot);
}

void TakeSnapshots::remove_entry(Key key) {
  const auto slot = entries_by_key_.extract(key);
  if (!slot) return;
  total_bytes_ -= slot.mapped()->byte_count;
  entries_.erase(slot.mapped());
}

Detached TakeSnapshots::expire_entries() {
  while (true) {
    co_await scheduler_.sleep_for(kIdleTimeout / 6);
    while (!entries_.empty() && entries_.front().use_time + kIdleTimeout < scheduler_.now())
      remove_entry(entries_.front().key);
  }
}

}  // namespace cuckoo::coordinator
