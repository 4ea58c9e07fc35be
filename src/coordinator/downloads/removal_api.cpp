#include "coordinator/downloads/removal_api.h"

#include <fmt/core.h>

#include "base/log.h"
#include "coordinator/http/api_views.h"
#include "store/client/user_erasure.h"

namespace cuckoo::coordinator {
namespace {

using store::CopyLocation;

/// How long a request waits for the stores' purges, and for a rendition's writer to stop.
constexpr Duration kPurgeTimeout = 1500ms;

/// Makes the next erasure of each of the take's users wait for the CDN, although it will not find
/// the take. Errors are ignored, because a deletion must need only the take's stores.
Future<> reset_cdn_waits(store::StoreClient& store, CdnExpiry& cdn_expiry, TakeId take_id) {
  const Result<pb::Manifest> manifest = co_await store.get_manifest(take_id);
  if (!manifest) co_return Unit();
  std::vector<Future<Result<bool>>> resets;
  for (const pb::Participant& participant : manifest->description().participants())
    resets.push_back(cdn_expiry.begin_erasure(participant.user_id()));
  for (Future<Result<bool>>& reset : resets) std::ignore = co_await reset;
  co_return Unit();
}

}  // namespace

void RemovalApi::add_routes(ApiRouter& router) {
  router.add_route({.method = "DELETE",
                    .path = "/v1/users/{user_id}",
                    .handler = std::bind_front(&RemovalApi::erase_user, this),
                    .needs_index = true});
  router.add_route(
      {"DELETE", "/v1/takes/{take_id}", std::bind_front(&RemovalApi::delete_take, this)});
}

ApiReply RemovalApi::delete_take(ApiRequest request) {
  if (cdn_expiry_.get_max_age() != 0s)
    co_await reset_cdn_waits(store_, cdn_expiry_, request.take_id);
  Status status = co_await store_.delete_take(request.take_id);
  if (status.has_error(ErrorCode::kNotFound))
    status = co_await delete_missing_take(request.take_id);
  if (!status) co_return status.error();
  status = co_await cleaner_.purge_take(request.take_id, kPurgeTimeout);
  if (status) status = co_await bucket_guard_.confirm_removal();
  if (!status) co_return store::to_unknown_outcome(status.error());
  co_return api::make_json_response(pb::Empty());
}

Future<Status> RemovalApi::delete_missing_take(TakeId take_id) {
  // Read first, so that the read of the take finds it if the room has started it by then.
  const Result<VersionedRecord> room = co_await read_room_record(key_value_store_, take_id.room_id);
  const Result<api::Take> take = co_await reader_.get_finished_take(take_id);
  if (take) co_return co_await store_.delete_take(take_id);
  if (!take.has_error(ErrorCode::kNotFound)) co_return take.error();
  if (!room && !room.has_error(ErrorCode::kNotFound)) co_return room.error();
  // The room can still start this take.
  if (room && room->record.state().sequence() < take_id.number) co_return take.error();
  const Result<bool> is_recorded =
      co_await store::delete_unseen_take(store_.get_catalog(), take_id);
  if (!is_recorded) co_return is_recorded.error();
  if (*is_recorded) {
    // Passes the tombstone on to the archive.
    const Status status = co_await store_.delete_take(take_id);
    if (!status) co_return store::to_unknown_outcome(status.error());
  }
  co_return take.error();
}

ApiReply RemovalApi::erase_user(ApiRequest request) {
  const Result<store::UserErasure> result = co_await erase_everywhere(request.user_id);
  if (!result) co_return result.error();
  api::Erasure erasure;
  erasure.set_erased_take_count(result->erased_take_count);
  erasure.set_is_complete(result->remaining_copies.empty());
  for (const auto& [location, message] : result->remaining_copies) {
    api::RemainingCopy& copy = *erasure.add_remaining_copies();
    copy.set_location(std::string(store::get_location_name(location)));
    copy.set_message(message);
    if (location == CopyLocation::kDamagedFiles || location == CopyLocation::kLateChunks ||
        location == CopyLocation::kFormerDisk)
      log_warning("a user erasure is incomplete: {}", message);
  }
  co_return api::make_json_response(erasure);
}

Future<Result<store::UserErasure>> RemovalApi::erase_everywhere(std::string user_id) {
  // Checked first: a take that finishes during the erasure can be missed by it.
  const auto rooms = co_await room_eraser_.find_user_rooms(user_id);
  if (!rooms) co_return rooms.error();
  const Result<bool> has_cdn_wait = co_await cdn_expiry_.begin_erasure(user_id);
  if (!has_cdn_wait) co_return has_cdn_wait.error();
  // The stores come first, because only the first step can fail without an effect.
  Result<store::UserErasure> erasure = co_await store_.erase_user(user_id);
  if (!erasure) co_return erasure;
  store::RemainingCopies& copies = erasure->remaining_copies;
  // No store can finish while the user is in an open take.
  const bool has_open_take =
      std::ranges::count(copies, CopyLocation::kOpenTake, &store::RemainingCopy::location) != 0;
  auto purge = has_open_take
                   ? make_ready_future(store::RemainingCopies())
                   : store::find_unpurged_stores(store_.get_catalog(), user_id, kPurgeTimeout);
  const bool restarts_cdn_wait = !*has_cdn_wait || erasure->erased_take_count != 0;
  const Status status = co_await erase_other_copies(user_id, *rooms, restarts_cdn_wait, copies);
  if (!status) co_return store::to_unknown_outcome(status.error());
  const store::RemainingCopies unpurged_stores = co_await purge;
  copies.insert(copies.end(), unpurged_stores.begin(), unpurged_stores.end());
  std::ranges::stable_sort(copies, {}, &store::RemainingCopy::location);
  co_return erasure;
}

Future<Status> RemovalApi::erase_other_copies(std::string user_id, RoomEraser::UserRooms rooms,
                                              bool restarts_cdn_wait,
                                              store::RemainingCopies& copies) {
  auto cleaning = cleaner_.purge_user(user_id, kPurgeTimeout);
  const auto unerased_ids = co_await room_eraser_.erase_user(user_id, rooms.former_room_ids);
  if (!unerased_ids) co_return unerased_ids.error();
  for (const RoomId room_id : rooms.active_room_ids) {
    copies.push_back(
        {CopyLocation::kRoom, fmt::format("the user has a seat or is in an open take in room {}",
                                          format_room_id(room_id))});
  }
  for (const RoomId room_id : *unerased_ids) {
    copies.push_back(
        {CopyLocation::kRoom, fmt::format("the mixer of room {} has yet to remove the user's id",
                                          format_room_id(room_id))});
  }
  // Otherwise a backup of etcd from before the erasure could go unnoticed.
  const Status status = co_await store_.record_etcd_revision();
  if (!status) co_return status;
  const Result<bool> is_cached = co_await cdn_expiry_.finish_erasure(user_id, restarts_cdn_wait);
  if (!is_cached) co_return is_cached.error();
  if (*is_cached) {
    copies.push_back({CopyLocation::kCdn,
                      fmt::format("a CDN can serve the user's audio for up to {} s (cdn_max_age_s)",
                                  cdn_expiry_.get_max_age() / 1s)});
  }
  const Result<store::RemainingCopies> renditions = co_await cleaning;
  if (!renditions) co_return renditions.error();
  copies.insert(copies.end(), renditions->begin(), renditions->end());
  co_return co_await bucket_guard_.confirm_removal();
}

}  // namespace cuckoo::coordinator
