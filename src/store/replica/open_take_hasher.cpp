#include "store/replica/open_take_hasher.h"

namespace cuckoo::store {
namespace {

constexpr Duration kFollowInterval = 4s;
constexpr size_t kTakesPerJob = 16;
/// Late frames rarely reach a block after this many chunks (2 s) of later ones.
constexpr size_t kMinLaterChunkCount = 10;

}  // namespace

BlobKeys HashProgress::add_block(DiskReader& reader, TakeId take_id, const BlobKeys& keys,
                                 const LateChunks& late_chunks) {
  Block block = read_block(reader, take_id, keys, late_chunks);
  if (block.missing_keys.empty() && !keys.empty()) {
    builder.add_block(keys.front().segment, block);
    chunks.MergeFrom(encode_blob_runs(keys));
  }
  return std::move(block.missing_keys);
}

void HashProgress::add_complete_blocks(DiskReader& reader, TakeId take_id) {
  const BlobKeys keys = list_blobs(reader, take_id, get_end_key());
  size_t later_count = std::ranges::count(keys, false, &BlobKey::is_participant);
  for (const BlobKeys& block_keys : split_into_blocks(keys)) {
    later_count -= block_keys.size();
    if (later_count < kMinLaterChunkCount || read_state(reader, take_id).is_fenced()) return;
    if (!add_block(reader, take_id, block_keys, {}).empty()) return;
  }
}

BlobKey HashProgress::get_end_key() const {
  if (chunks.empty()) return {};
  return {chunks.rbegin()->segment(), chunks.rbegin()->block_index() + 1};
}

OpenTakeHasher::OpenTakeHasher(Replica& replica) : replica_(replica) { follow_open_takes(); }

std::unique_ptr<HashProgress> OpenTakeHasher::extract_progress(TakeId take_id) {
  const auto entry = progress_.extract(take_id);
  return entry ? std::move(entry.mapped()) : nullptr;
}

Detached OpenTakeHasher::follow_open_takes() {
  std::vector<TakeId> take_ids;
  const auto list_open_takes = [&](DiskReader& reader) {
    take_ids = list_takes(reader, TakeIndex::kOpen, {.limit = SIZE_MAX});
  };
  const auto add_blocks = [&](DiskReader& reader) {
    for (const auto& [take_id, progress] : busy_takes_)
      progress->add_complete_blocks(reader, take_id);
  };
  while (true) {
    co_await replica_.environment.scheduler.sleep_for(kFollowInterval);
    const Status status = co_await replica_.run_read(list_open_takes);
    if (!status || !replica_.is_loaded()) continue;
    select_takes(take_ids);
    for (auto entry = progress_.begin(); entry != progress_.end(); busy_takes_.clear()) {
      for (; entry != progress_.end() && busy_takes_.size() < kTakesPerJob; ++entry) {
        busy_takes_.emplace(entry->first, entry->second.get());
      }
      // Whatever a failed job has added came from verified chunks.
      std::ignore = co_await replica_.run_read(add_blocks);
      entry = progress_.upper_bound(busy_takes_.rbegin()->first);
    }
  }
}

void OpenTakeHasher::select_takes(const std::vector<TakeId>& take_ids) {
  const pb::PlacementMap& map = *replica_.placement.get_map();
  ProgressMap previous = std::exchange(progress_, {});
  for (const TakeId take_id : take_ids) {
    if (get_preferred_sealer(map, take_id.room_id).node_id() != replica_.node_id) continue;
    if (!progress_.insert(previous.extract(take_id)).inserted)
      progress_[take_id] = std::make_unique<HashProgress>();
  }
}

}  // namespace cuckoo::store
