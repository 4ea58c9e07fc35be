#include "store/replica/take_assembler.h"

namespace cuckoo::store {
namespace {

constexpr Duration kFollowInterval = 4s;
constexpr Duration kBusyPollInterval = 5ms;
constexpr size_t kTakesPerJob = 16;
/// Late frames rarely reach a block after this many chunks (2 s) of later ones.
constexpr size_t kMinLaterChunkCount = 10;

}  // namespace

BlobKeys TakeAssembler::Progress::add_block(DiskReader& reader, TakeId take_id,
                                            const BlobKeys& keys) {
  Block block = read_block(reader, take_id, keys);
  if (block.missing_keys.empty() && !keys.empty()) {
    builder.add_block(keys.front().segment, block);
    chunks.MergeFrom(encode_blob_runs(keys));
  }
  return std::move(block.missing_keys);
}

void TakeAssembler::Progress::add_complete_blocks(DiskReader& reader, TakeId take_id) {
  const BlobKeys keys = list_blobs(reader, take_id, get_end_key());
  size_t later_count = keys.size();
  for (const BlobKeys& block_keys : split_into_blocks(keys)) {
    later_count -= block_keys.size();
    if (later_count < kMinLaterChunkCount || read_state(reader, take_id).is_fenced()) return;
    if (!add_block(reader, take_id, block_keys).empty()) return;
  }
}

BlobKey TakeAssembler::Progress::get_end_key() const {
  if (chunks.empty()) return {};
  return {chunks.rbegin()->segment(), chunks.rbegin()->block_index() + 1};
}

TakeAssembler::TakeAssembler(Replica& replica, Repairer& repairer)
    : replica_(replica), repairer_(repairer) {
  follow_open_takes();
}

Detached TakeAssembler::follow_open_takes() {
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

void TakeAssembler::select_takes(const std::vector<TakeId>& take_ids) {
  const pb::PlacementMap& map = *replica_.get_placement().get_map();
  ProgressMap previous = std::exchange(progress_, {});
  for (const TakeId take_id : take_ids) {
    if (get_preferred_sealer(map, take_id.room_id).node_id() != replica_.node_id) continue;
    if (!progress_.insert(previous.extract(take_id)).inserted)
      progress_[take_id] = std::make_unique<Progress>();
  }
}

Future<Result<SealedTake>> TakeAssembler::assemble_take(
    TakeId take_id, BlobKeys keys, std::optional<pb::TakeDescription> description) {
  Scheduler& scheduler = replica_.environment.scheduler;
  const Time listing_time = scheduler.now();
  while (busy_takes_.contains(take_id)) co_await scheduler.sleep_for(kBusyPollInterval);
  auto progress = std::make_unique<Progress>();
  if (const auto entry = progress_.extract(take_id)) {
    // A chunk that arrived late, or only on other replicas, invalidates the hashes.
    const auto hashed_end = std::ranges::lower_bound(keys, entry.mapped()->get_end_key());
    const Result<BlobKeys> hashed_keys = decode_blob_runs(entry.mapped()->chunks);
    if (hashed_keys && std::ranges::equal(*hashed_keys, std::span(keys.begin(), hashed_end))) {
      progress = std::move(entry.mapped());
      keys.erase(keys.begin(), hashed_end);
    }
  }
  for (BlobKeys& block_keys : split_into_blocks(keys)) {
    BlobKeys missing_keys;
    const auto add_block = [&](DiskReader& reader) {
      missing_keys = progress->add_block(reader, take_id, block_keys);
    };
    Status status = co_await replica_.run_read(add_block);
    if (status && !missing_keys.empty()) {
      // A chunk that is corrupt wherever it exists leaves a hole.
      const Result<BlobKeys> lost_keys =
          co_await repairer_.copy_blobs(take_id, missing_keys, listing_time);
      if (!lost_keys) co_return lost_keys.error();
      block_keys = subtract_keys(block_keys, *lost_keys);
      status = co_await replica_.run_read(add_block);
    }
    if (!status) co_return status.error();
    if (!missing_keys.empty())
      co_return Error{ErrorCode::kUnavailable, "a copied chunk is missing"};
  }
  Result<BlobKeys> chunk_keys = decode_blob_runs(progress->chunks);
  if (!chunk_keys) co_return chunk_keys.error();
  const bool is_recovered = !description;
  if (is_recovered)
    description = progress->builder.derive_description(take_id, scheduler.get_wall_time());
  SealedTake sealed{progress->builder.build_manifest(*description), std::move(*chunk_keys)};
  sealed.manifest.set_is_recovered(is_recovered);
  co_return sealed;
}

}  // namespace cuckoo::store
