#include "store/replica/take_assembler.h"

#include "store/replica/completeness.h"
#include "store/replica/member_quota.h"
#include "store/replica/take_description.h"

namespace cuckoo::store {
namespace {

constexpr Duration kBusyPollInterval = 5ms;

bool is_recovered(const AssemblyInput& input) {
  return !input.description && (!input.base || input.base->manifest.is_recovered());
}

/// The first description that a mixer supplied keeps its timeline, unless that is outdated.
pb::TakeDescription choose_description(const AssemblyInput& input, const ManifestBuilder& builder,
                                       WallTime now) {
  if (!input.base)
    return input.description ? *input.description : builder.derive_description(input.take_id, now);
  const pb::TakeDescription& previous = input.base->manifest.description();
  pb::TakeDescription description = previous;
  if (is_recovered(input)) {
    description = builder.derive_description(input.take_id, now);
    description.set_started_unix_ms(previous.started_unix_ms());
  } else if (input.base->manifest.is_recovered()) {
    description = *input.description;
  }
  merge_participants(description, previous);
  if (input.description) merge_participants(description, *input.description);
  for (pb::Participant& participant : *description.mutable_participants()) {
    if (std::ranges::count(input.base->confirmed_member_ids, participant.member_id()) != 0)
      participant.set_is_complete(true);
  }
  return description;
}

void list_lost_ranges(SealedTake& sealed) {
  for (const BlobKeys& keys : split_into_blocks(sealed.lost_keys)) {
    pb::FrameRange& range = *sealed.manifest.add_lost_ranges();
    range.set_segment(keys.front().segment);
    range.set_first_frame_index(keys.front().block_index * kBlockFrames);
    range.set_frame_count(kBlockFrames);
  }
}

/// Sets the revision of `sealed`, and raises its manifest_index to the floor of `input`.
void number_manifest(const AssemblyInput& input, SealedTake& sealed) {
  const uint32_t min_number = input.get_min_number(sealed.manifest);
  sealed.revision_floor = std::max(sealed.revision_floor, input.revision_floor);
  if (sealed.manifest_index < min_number) {
    sealed.manifest_index = min_number;
    for (const BlobKey& key : input.new_keys) sealed.late_chunks[key] = min_number;
  }
  const uint32_t base_revision = input.base ? input.base->manifest.revision() : 0;
  sealed.manifest.set_revision(base_revision);
  if (input.base) {
    if (sealed.manifest.SerializeAsString() == input.base->manifest.SerializeAsString()) return;
    sealed.earlier_manifest_ids[base_revision] = input.base_manifest_id;
  }
  sealed.manifest.set_revision(std::max(base_revision + 1, min_number));
}

}  // namespace

uint32_t AssemblyInput::get_min_number(const pb::Manifest& manifest) const {
  // The start of a recovered take can be the time of its seal, and the clock that gave the floor
  // can be late.
  const bool is_older = manifest.is_recovered() ||
                        (base && base->revision_floor < revision_floor) ||
                        manifest.description().started_unix_ms() / 1000 < revision_floor;
  return is_older ? revision_floor : 0;
}

bool AssemblyInput::has_news() const {
  if (!base || !new_keys.empty()) return true;
  if (!description) return false;
  if (base->manifest.is_recovered()) return true;
  pb::TakeDescription merged = base->manifest.description();
  merge_participants(merged, *description);
  for (const MemberId member_id : erased_member_ids)
    remove_member(*merged.mutable_participants(), member_id);
  return merged.SerializeAsString() != base->manifest.description().SerializeAsString();
}

TakeAssembler::TakeAssembler(Replica& replica, BlobCopier& copier)
    : replica_(replica), copier_(copier), open_take_hasher_(replica) {}

Future<Status> TakeAssembler::consume_blobs(Assembly& assembly, BlobKeys keys,
                                            BlobConsumer consumer) {
  BlobKeys missing_keys;
  const auto read_blobs = [&](DiskReader& reader) { missing_keys = consumer(reader, keys); };
  Status status = co_await replica_.run_read(read_blobs);
  if (!status || missing_keys.empty()) co_return status;
  const Result<MissingBlobs> lost =
      co_await copier_.copy_blobs(assembly.take_id, missing_keys, assembly.listing_time);
  if (!lost) co_return lost.error();
  keys = subtract_keys(keys, lost->keys);
  SealedTake& sealed = assembly.sealed;
  if (!lost->keys.empty()) {
    sealed.is_loss_proven = (sealed.lost_keys.empty() || sealed.is_loss_proven) &&
                            !lost->has_read_errors && !lost->has_quarantined_source;
  }
  sealed.lost_keys = unite_keys(sealed.lost_keys, lost->keys);
  status = co_await replica_.run_read(read_blobs);
  if (!status || missing_keys.empty()) co_return status;
  co_return Error{ErrorCode::kUnavailable, "a copied chunk is missing"};
}

Future<Status> TakeAssembler::hash_chunks(Assembly& assembly) {
  const TakeId take_id = assembly.take_id;
  while (open_take_hasher_.is_busy(take_id))
    co_await replica_.environment.scheduler.sleep_for(kBusyPollInterval);
  BlobKeys keys = assembly.sealed.chunk_keys;
  if (auto progress = open_take_hasher_.extract_progress(take_id);
      progress && assembly.sealed.late_chunks.empty()) {
    // A chunk that arrived late, or only on other replicas, invalidates the hashes.
    const auto hashed_end = std::ranges::lower_bound(keys, progress->get_end_key());
    const Result<BlobKeys> hashed_keys = decode_blob_runs(progress->chunks);
    if (hashed_keys && std::ranges::equal(*hashed_keys, std::span(keys.begin(), hashed_end))) {
      assembly.progress = std::move(progress);
      keys.erase(keys.begin(), hashed_end);
    }
  }
  const BlobConsumer add_block = [&](DiskReader& reader, const BlobKeys& block_keys) {
    return assembly.progress->add_block(reader, take_id, block_keys, assembly.sealed.late_chunks);
  };
  for (const BlobKeys& block_keys : split_into_blocks(keys)) {
    const Status status = co_await consume_blobs(assembly, block_keys, add_block);
    if (!status) co_return status;
  }
  co_return Status();
}

Future<Status> TakeAssembler::merge_participant_blobs(Assembly& assembly, BlobKeys keys,
                                                      bool is_derived,
                                                      pb::TakeDescription& description) {
  std::erase_if(keys, std::not_fn(&BlobKey::is_participant));
  std::vector<pb::TakeDescription>& timelines = assembly.timelines;
  // Merging an entry twice changes nothing.
  const BlobConsumer merge_entries = [&](DiskReader& reader, const BlobKeys& entry_keys) {
    BlobKeys missing_keys;
    for (const BlobKey& key : entry_keys) {
      const std::string blob = reader.read_blob(make_disk_key(assembly.take_id, key)).value_or("");
      if (key.is_timeline()) {
        const auto timeline = parse_timeline_blob(blob, assembly.take_id, key);
        timeline ? timelines.push_back(*timeline) : missing_keys.push_back(key);
        continue;
      }
      const auto participant = parse_participant_blob(blob, assembly.take_id, key);
      if (!participant) {
        missing_keys.push_back(key);
      } else if (participant->ByteSizeLong() != 0) {
        (is_derived ? merge_recovered_participant : merge_participant)(description, *participant);
      }
    }
    return missing_keys;
  };
  if (keys.empty()) co_return Status();
  const Status status = co_await consume_blobs(assembly, keys, merge_entries);
  if (is_derived) restore_timeline(description, timelines);
  co_return status;
}

Future<Status> TakeAssembler::describe_take(Assembly& assembly, const AssemblyInput& input) {
  const WallTime now = replica_.environment.scheduler.get_wall_time();
  ManifestBuilder& builder = assembly.progress->builder;
  const BlobKeys& keys = assembly.sealed.chunk_keys;
  pb::TakeDescription description = choose_description(input, builder, now);
  bool is_derived = is_recovered(input);
  Status status = co_await merge_participant_blobs(assembly, keys, is_derived, description);
  if (status && !is_derived && has_outdated_timeline(description, assembly.timelines)) {
    is_derived = true;
    const pb::TakeDescription outdated =
        std::exchange(description, builder.derive_description(input.take_id, now));
    for (const pb::Participant& participant : outdated.participants())
      merge_recovered_participant(description, participant);
    status = co_await merge_participant_blobs(assembly, keys, is_derived, description);
  }
  if (!status) co_return status;
  limit_declared_ranges(description);
  // The first seal moves it to the take's state.
  if (input.base) description.clear_origin();
  assembly.sealed.manifest = builder.build_manifest(description);
  assembly.sealed.manifest.set_is_recovered(is_derived);
  co_return status;
}

Future<Status> TakeAssembler::check_completeness(Assembly& assembly) {
  SealedTake& sealed = assembly.sealed;
  auto& participants = *sealed.manifest.mutable_description()->mutable_participants();
  std::vector<CompletenessCheck> checks;
  for (pb::Participant& participant : participants) {
    const MemberId member_id = participant.member_id();
    pb::Stem& stem =
        *std::ranges::find(*sealed.manifest.mutable_stems(), member_id, &pb::Stem::member_id);
    checks.emplace_back(participant, stem,
                        assembly.progress->builder.get_frame_hash_sum(member_id));
    if (participant.is_complete() && participant.declarations().empty() &&
        !sealed.lost_keys.empty())
      sealed.confirmed_member_ids.push_back(member_id);
  }
  if (std::ranges::any_of(checks, &CompletenessCheck::needs_blocks)) {
    for (const BlobKeys& keys : split_into_blocks(sealed.chunk_keys)) {
      bool is_intact = false;
      const auto add_block = [&](DiskReader& reader) {
        const Block block = read_block(reader, assembly.take_id, keys, sealed.late_chunks);
        is_intact = block.missing_keys.empty();
        for (CompletenessCheck& check : checks) check.add_block(keys.front().segment, block);
      };
      const Status status = co_await replica_.run_read(add_block);
      if (!status) co_return status;
      if (!is_intact) co_return Error{ErrorCode::kUnavailable, "a hashed chunk is missing"};
    }
  }
  for (CompletenessCheck& check : checks) check.write_result(sealed.manifest.lost_ranges());
  co_return Status();
}

Future<Result<SealedTake>> TakeAssembler::assemble_take(AssemblyInput input) {
  const Scheduler& scheduler = replica_.environment.scheduler;
  Assembly assembly{input.take_id, scheduler.now(), input.base.value_or(SealedTake())};
  SealedTake& sealed = assembly.sealed;
  sealed.chunk_keys = unite_keys(sealed.chunk_keys, input.new_keys);
  sealed.lost_keys = subtract_keys(sealed.lost_keys, input.new_keys);
  sealed.is_final = input.is_final;
  if (input.base) {
    ++sealed.manifest_index;
    for (const BlobKey& key : input.new_keys) sealed.late_chunks[key] = sealed.manifest_index;
  }
  if (!input.has_news()) {
    number_manifest(input, sealed);
    co_return std::move(sealed);
  }
  sealed.confirmed_member_ids.clear();
  Status status = co_await hash_chunks(assembly);
  if (!status) co_return status.error();
  status = co_await describe_take(assembly, input);
  if (!status) co_return status.error();

  sealed.chunk_keys = subtract_keys(sealed.chunk_keys, sealed.lost_keys);
  if (input.base && !std::ranges::includes(sealed.chunk_keys, input.base->chunk_keys)) {
    co_return Error{ErrorCode::kDataLoss,
                    "no reachable replica has an intact copy of a chunk of the previous revision"};
  }
  list_lost_ranges(sealed);
  erase_members(sealed.manifest, input.erased_member_ids);
  status = co_await check_completeness(assembly);
  if (!status) co_return status.error();
  number_manifest(input, sealed);
  co_return std::move(sealed);
}

}  // namespace cuckoo::store
