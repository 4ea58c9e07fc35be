#include "coordinator/downloads/take_reader.h"

#include <fmt/core.h>

#include "coordinator/downloads/page_position.h"
#include "coordinator/http/api_router.h"
#include "coordinator/http/api_views.h"
#include "coordinator/index/room_index.h"
#include "coordinator/timeout.h"
#include "mixer/commands/room_record.h"

namespace cuckoo::coordinator {
namespace {

/// Finished takes stay readable without etcd, after this delay.
constexpr Duration kRecordReadTimeout = 500ms;
/// How long the read of a sealed take waits for its mixer to remove it from the room's record.
constexpr Duration kRecordUpdateTimeout = 1500ms;

const pb::TakeDescription* find_listed_take(const Result<VersionedRecord>& room, uint32_t number) {
  return room ? mixer::find_open_take(room->record, number) : nullptr;
}

}  // namespace

TakeReader::TakeReader(Scheduler& scheduler, cluster::KeyValueStore& key_value_store,
                       store::StoreClient& store)
    : scheduler_(scheduler),
      key_value_store_(key_value_store),
      store_(store),
      range_restorer_(scheduler, store),
      snapshots_(scheduler, store, [this](TakeId take_id, uint32_t revision) {
        return read_sealed_take(take_id, revision, RangeListing::kComplete);
      }) {}

Future<Result<api::Take>> TakeReader::get_take(TakeId take_id, uint32_t revision,
                                               RangeListing listing) {
  auto pending_room = read_room_record(key_value_store_, take_id.room_id);
  co_await wait_until_ready(scheduler_, pending_room, kRecordReadTimeout);
  std::optional<Error> store_error;
  if (!pending_room.is_ready()) {
    Result<api::Take> take = co_await read_sealed_take(take_id, revision, listing);
    if (take) co_return std::move(take);
    if (!take.has_error(ErrorCode::kNotFound)) store_error = take.error();
  }
  // Only etcd knows an open take, so the read gets its full timeout.
  const Result<VersionedRecord> room = co_await pending_room;
  const pb::TakeDescription* open_take = find_listed_take(room, take_id.number);
  if (open_take != nullptr && !open_take->is_sealing()) co_return make_open_take_view(*open_take);
  if (store_error) co_return *store_error;
  // The take can have been sealed since the stores were last asked.
  Result<api::Take> take = co_await read_sealed_take(take_id, revision, listing);
  if (open_take != nullptr && take.has_error(ErrorCode::kNotFound)) {
    if (revision != store::kNewestRevision) {
      const Result<pb::Manifest> newest = co_await store_.get_manifest(take_id);
      if (newest && newest->revision() < revision) co_return std::move(take);
    }
    const Result<bool> is_deleted = co_await store_.is_take_deleted(take_id);
    if (!is_deleted) co_return is_deleted.error();
    if (!*is_deleted) co_return make_open_take_view(*open_take);
  }
  if (open_take != nullptr && take) co_await wait_for_record_update(take_id);
  const bool may_be_open = !room && !room.has_error(ErrorCode::kNotFound);
  if (may_be_open && take.has_error(ErrorCode::kNotFound)) co_return room.error();
  if (room || !take.has_error(ErrorCode::kNotFound)) co_return std::move(take);
  const Result<bool> is_open = co_await store_.is_take_open(take_id);
  if (!is_open) co_return is_open.error();
  if (*is_open) {
    co_return Error{ErrorCode::kUnavailable,
                    fmt::format("take {} has lost its room's record and is not sealed yet",
                                format_take_id(take_id))};
  }
  // The take can have been sealed between the last two reads.
  co_return co_await read_sealed_take(take_id, revision, listing);
}

Future<> TakeReader::wait_for_record_update(TakeId take_id) {
  const Time deadline = scheduler_.now() + kRecordUpdateTimeout;
  for (Duration delay = 20ms; scheduler_.now() + delay < deadline; delay *= 2) {
    co_await scheduler_.sleep_for(delay);
    auto room = read_room_record(key_value_store_, take_id.room_id);
    co_await wait_until_ready(scheduler_, room, deadline - scheduler_.now());
    if (!room.is_ready() || find_listed_take(room.take_value(), take_id.number) == nullptr) break;
  }
  co_return Unit();
}

Future<Result<api::Take>> TakeReader::read_sealed_take(TakeId take_id, uint32_t revision,
                                                       RangeListing listing) {
  Result<pb::Manifest> manifest = co_await store_.get_manifest(take_id, revision);
  if (!manifest) co_return manifest.error();
  if (listing == RangeListing::kComplete) {
    const Status status = co_await range_restorer_.restore_ranges(take_id, &*manifest);
    if (!status) co_return status.error();
  }
  co_return make_finished_take_view(*manifest);
}

Future<Result<api::Take>> TakeReader::get_finished_take(TakeId take_id, uint32_t revision,
                                                        RangeListing listing) {
  Result<api::Take> take = co_await get_take(take_id, revision, listing);
  if (!take || take->state() == api::TAKE_STATE_FINISHED) co_return std::move(take);
  co_return Error{ErrorCode::kConflict,
                  fmt::format("take {} is not finished: its state is {}", take->take_id(),
                              api::format_enum(take->state()))};
}

Future<Result<api::Take>> TakeReader::reread_finished_take(TakeId take_id, uint32_t revision) {
  Result<api::Take> take = co_await read_sealed_take(take_id, revision, RangeListing::kAsStored);
  if (!take.has_error(ErrorCode::kNotFound)) co_return std::move(take);
  co_return co_await get_finished_take(take_id, revision);
}

Future<Result<SnapshotPointer>> TakeReader::get_snapshot(TakeId take_id, uint32_t revision) {
  const Result<SnapshotPointer> snapshot = co_await snapshots_.get_snapshot(take_id, revision);
  if (!snapshot.has_error(ErrorCode::kNotFound)) co_return snapshot;
  // The take can be open, or have finished since the read.
  const Result<api::Take> take = co_await get_finished_take(take_id, revision);
  if (!take) co_return take.error();
  co_return co_await snapshots_.get_snapshot(take_id, revision);
}

Future<Result<SnapshotPointer>> TakeReader::get_snapshot(const ApiRequest& request) {
  if (request.take_snapshot)
    return make_ready_future<Result<SnapshotPointer>>(request.take_snapshot);
  return get_snapshot(request.take_id, request.revision);
}

api::TakeSummary summarize_listed_take(const store::TakePage& page, const pb::Manifest& manifest) {
  const pb::TakeDescription& description = manifest.description();
  const TakeId take_id{description.room_id(), description.number()};
  if (std::ranges::count(page.damaged_take_ids, take_id) == 0) return make_take_summary(manifest);
  api::TakeSummary summary;
  summary.set_take_id(format_take_id(take_id));
  summary.set_state(api::TAKE_STATE_DAMAGED);
  return summary;
}

Future<Result<api::TakePage>> TakeReader::list_room_takes(RoomId room_id, std::string page_token,
                                                          size_t limit) {
  const auto position = parse_page_token<1>(page_token);
  if (!position) co_return position.error();
  // The record is read first, so a take that finishes meanwhile is in one of the two answers.
  const auto room = co_await read_room_record(key_value_store_, room_id);
  if (!room && !room.has_error(ErrorCode::kNotFound)) co_return room.error();
  // After a loss of etcd, only the stores know the open takes.
  Result<std::vector<TakeId>> orphaned_ids = std::vector<TakeId>();
  if (!room) orphaned_ids = co_await store_.list_open_takes(room_id);
  if (!orphaned_ids) co_return orphaned_ids.error();
  const auto finished = co_await store_.list_room_takes(room_id, position->suffix, limit);
  if (!finished) co_return finished.error();

  const uint32_t after_number = position->numbers[0];
  std::map<uint32_t, api::TakeSummary> summaries;
  for (const pb::Manifest& manifest : finished->manifests) {
    summaries[manifest.description().number()] = summarize_listed_take(*finished, manifest);
  }
  api::TakePage page;
  uint32_t last_number = std::numeric_limits<uint32_t>::max();
  if (!finished->next_page_token.empty()) {
    last_number = summaries.empty() ? after_number : summaries.rbegin()->first;
    page.set_next_page_token(fmt::format("{}.{}", last_number, finished->next_page_token));
  }
  if (room) {
    for (const pb::TakeDescription& take : room->record.open_takes()) {
      if (take.number() <= after_number || take.number() > last_number) continue;
      api::TakeSummary summary = make_take_summary(take, get_open_take_state(take));
      // Unlike a listing, get_take() copies a seal that only one replica has, so it cannot go back.
      if (take.is_sealing()) {
        const TakeId take_id{room_id, take.number()};
        const Result<api::Take> view = co_await get_take(take_id);
        if (view.has_error(ErrorCode::kNotFound)) {
          summaries.erase(take.number());
          continue;
        }
        if (!view) co_return view.error();
        summary = make_take_summary(view->description(), view->state());
        summary.set_frame_count(view->frame_count());
      }
      summaries.insert_or_assign(take.number(), std::move(summary));
    }
  }
  for (const TakeId take_id : *orphaned_ids) {
    if (take_id.number <= after_number || take_id.number > last_number ||
        summaries.contains(take_id.number))
      continue;
    const Result<bool> is_deleted = co_await store_.is_take_deleted(take_id);
    if (!is_deleted) co_return is_deleted.error();
    if (*is_deleted) continue;
    api::TakeSummary& summary = summaries[take_id.number];
    summary.set_take_id(format_take_id(take_id));
    summary.set_state(api::TAKE_STATE_SAVING);
  }
  for (auto& [number, summary] : summaries) *page.add_takes() = std::move(summary);
  co_return page;
}

}  // namespace cuckoo::coordinator
