#include "coordinator/uploads/upload_api.h"

#include <fmt/core.h>

#include "coordinator/index/room_index.h"
#include "coordinator/timeout.h"
#include "mixer/commands/former_instances.h"
#include "protocol/take_timeline.h"

namespace cuckoo::coordinator {
namespace {

// Per coordinator, room and user. The rate is 100 times that at which frames are captured.
constexpr int kUploadsPerSecond = 10;
constexpr int kMaxActiveUploads = 4;
constexpr int kMaxListedTakes = 4;
constexpr int kMaxTakeReadsPerListing = 32;
/// How long after the stores have recovered a take a mixer may still supply its description.
constexpr Duration kDescriptionTimeout = 2min;
/// Without etcd, the stores' copy of the capture windows decides on frames up to a take's stop.
constexpr Duration kWindowReadTimeout = 500ms;
/// A description lists no tick that is further ahead of the room clock. A notice is at most 1 s.
constexpr Duration kMaxDescriptionLead = 3s;

Future<Result<pb::UploadRequest>> read_upload(http::Request request) {
  if (http::get_header(request.headers, "content-type") != protocol::kUploadContentType) {
    co_return Error{ErrorCode::kInvalidArgument,
                    fmt::format("Content-Type must be {}", protocol::kUploadContentType)};
  }
  std::string body;
  while (body.size() <= protocol::kMaxUploadBytes) {
    const Result<std::string> part = co_await request.body_reader();
    if (!part) co_return part.error();
    if (part->empty()) break;
    body += *part;
  }
  co_return protocol::parse_upload(as_byte_span(body));
}

bool owes_declaration(const pb::TakeDescription& take, const pb::UploadClaims& claims) {
  return std::ranges::any_of(take.participants(), [&](const pb::Participant& participant) {
    return participant.user_id() == claims.user_id() &&
           std::ranges::any_of(participant.declarations(), [&](const auto& declaration) {
             return declaration.instance_id() == claims.instance_id() && declaration.version() == 0;
           });
  });
}

bool has_instance_seat(const Result<VersionedRecord>& room, const pb::UploadClaims& claims) {
  const pb::Member* member =
      room ? protocol::find_member(room->record.state(), claims.user_id()) : nullptr;
  return member != nullptr && member->instance_id() == claims.instance_id() &&
         !room->record.state().is_closed();
}

bool may_get_seat(const Result<VersionedRecord>& room, const pb::UploadClaims& claims) {
  return room && !room->record.state().is_closed() &&
         !mixer::is_join_cancelled(room->record, claims.user_id(), claims.instance_id());
}

pb::RoomCommandRequest make_member_request(const pb::UploadClaims& claims) {
  pb::RoomCommandRequest request;
  request.set_room_id(claims.room_id());
  request.set_instance_id(claims.instance_id());
  request.mutable_issuer()->set_room_id(claims.room_id());
  request.mutable_issuer()->set_user_id(claims.user_id());
  return request;
}

Error make_deleted_take_error(TakeId take_id) {
  return {ErrorCode::kPermissionDenied, fmt::format("take {} is deleted", format_take_id(take_id))};
}

}  // namespace

UploadApi::UploadApi(Scheduler& scheduler, cluster::KeyValueStore& key_value_store,
                     TakeReader& take_reader, store::StoreClient& store, RoomRouter& room_router,
                     Duration max_overrun)
    : scheduler_(scheduler),
      key_value_store_(key_value_store),
      take_reader_(take_reader),
      store_(store),
      room_router_(room_router),
      max_overrun_(max_overrun),
      rate_limiter_(kUploadsPerSecond, 2 * kUploadsPerSecond) {}

void UploadApi::add_routes(ApiRouter& router) {
  router.add_route({.method = "POST",
                    .path = std::string(protocol::kUploadPath),
                    .handler = std::bind_front(&UploadApi::admit_upload, this),
                    .access = Access::kUploadToken,
                    .has_audio_body = true});
}

ApiReply UploadApi::admit_upload(ApiRequest request) {
  const std::string key =
      format_room_id(request.upload_claims->room_id()) + request.upload_claims->user_id();
  const auto active = active_request_counts_.find(key);
  if ((active != active_request_counts_.end() && active->second == kMaxActiveUploads) ||
      !rate_limiter_.try_consume(scheduler_.now(), key)) {
    co_return Error{ErrorCode::kRateLimited,
                    fmt::format("a member's uploads are limited to {} a second and {} at a time",
                                kUploadsPerSecond, kMaxActiveUploads)};
  }
  ++active_request_counts_[key];
  ApiReply reply = receive_upload(std::move(request));
  Result<http::Response> response = co_await reply;
  if (--active_request_counts_[key] == 0) active_request_counts_.erase(key);
  co_return std::move(response);
}

ApiReply UploadApi::receive_upload(ApiRequest request) {
  auto pending_upload = read_upload(std::move(request.http));
  const Result<pb::UploadRequest> upload = co_await pending_upload;
  if (!upload) co_return upload.error();
  if (upload->leave_command_id() != 0) {
    const Status status = co_await free_seat(*request.upload_claims, upload->leave_command_id());
    if (!status) co_return status.error();
  }
  if (upload->lists_undeclared_takes())
    co_return co_await list_undeclared_takes(*request.upload_claims, upload->take_number(),
                                             upload->has_instance_ended());
  const TakeId take_id{request.upload_claims->room_id(), upload->take_number()};
  Result<UploadPlan> plan = co_await make_plan(*request.upload_claims, *upload);
  while (plan && plan->delay > Duration()) {
    co_await scheduler_.sleep_for(plan->delay);
    plan = co_await make_plan(*request.upload_claims, *upload);
  }
  if (!plan) co_return plan.error();
  if (!plan->addition.frames.empty() || !plan->addition.participant.declarations().empty()) {
    const Status status = co_await store_.add_to_take(plan->addition);
    if (status.has_error(ErrorCode::kNotFound)) co_return make_deleted_take_error(take_id);
    if (!status) co_return status.error();
  }
  co_return api::make_json_response(plan->response);
}

Future<Result<UploadPlan>> UploadApi::make_plan(const pb::UploadClaims& claims,
                                                const pb::UploadRequest& upload) {
  const TakeId take_id{claims.room_id(), upload.take_number()};
  const WallTime now = scheduler_.get_wall_time();
  // The record is read first: it is deleted only once the take has its windows.
  auto pending_room = read_room_record(key_value_store_, take_id.room_id);
  co_await wait_until_ready(scheduler_, pending_room, kWindowReadTimeout);
  const bool is_room_late = !pending_room.is_ready();
  const RangeListing listing =
      upload.counted_ranges().empty() ? RangeListing::kAsStored : RangeListing::kComplete;
  Result<api::Take> take = co_await read_take(take_id, listing);
  if (!take) co_return take.error();
  if (!is_room_late || has_unsettled_frame(*take, claims, upload)) {
    const Result<VersionedRecord> room = co_await pending_room;
    if (!room && !room.has_error(ErrorCode::kNotFound) &&
        has_unsettled_frame(*take, claims, upload))
      co_return room.error();
    if (is_room_late) take = co_await read_take(take_id, listing);
    if (!take) co_return take.error();
    if (room) apply_unsettled_captures(room->record, *take);
  }
  const std::optional<int64_t> reached_tick = find_reached_tick(take->description(), claims);
  Result<UploadPlan> plan = plan_upload(*take, claims, upload, now, 0, reached_tick, max_overrun_);
  if (plan.has_error(ErrorCode::kNotFound)) {
    // The mixer and the coordinator that dated the take can have shared one wrong clock.
    const Result<int64_t> sealed_unix_ms = co_await store_.get_sealed_unix_ms(take_id);
    if (!sealed_unix_ms) co_return sealed_unix_ms.error();
    plan = plan_upload(*take, claims, upload, now, *sealed_unix_ms, reached_tick, max_overrun_);
  }
  if (has_derived_description(*take) && has_description_timed_out(take_id))
    co_return Error{ErrorCode::kPermissionDenied, plan.error().message};
  co_return std::move(plan);
}

bool UploadApi::has_description_timed_out(TakeId take_id) {
  const Time now = scheduler_.now();
  return now > description_deadlines_.try_emplace(take_id, now + kDescriptionTimeout).first->second;
}

std::optional<int64_t> UploadApi::find_reached_tick(const pb::TakeDescription& description,
                                                    const pb::UploadClaims& claims) {
  if (description.segments().empty()) return std::nullopt;
  const TakeId take_id{description.room_id(), description.number()};
  const int64_t proven_tick =
      int64_t{protocol::get_stop_tick(description)} - kMaxDescriptionLead / kFrameDuration;
  if (!clock_origins_.contains(take_id) &&
      proven_tick <= estimate_current_ticks(description, claims, scheduler_.get_wall_time()).second)
    return std::nullopt;
  const Time now = scheduler_.now();
  Time& origin = clock_origins_.try_emplace(take_id, Time::max()).first->second;
  origin = std::min<Time>(origin, now - proven_tick * kFrameDuration);
  return (now - origin) / kFrameDuration;
}

Future<Status> UploadApi::free_seat(pb::UploadClaims claims, uint64_t command_id) {
  const auto room = co_await read_room_record(key_value_store_, claims.room_id());
  if (!room && !room.has_error(ErrorCode::kNotFound)) co_return room.error();
  if (!has_instance_seat(room, claims)) co_return Status();
  pb::RoomCommandRequest request = make_member_request(claims);
  // The seat shows that no removal up to this event applies to the instance.
  request.mutable_issuer()->set_issued_sequence(room->record.state().sequence());
  request.mutable_command()->set_id(command_id);
  request.mutable_command()->set_kind(pb::COMMAND_LEAVE);
  request.mutable_command()->set_flag(true);
  const Result<pb::RoomEvent> event = co_await room_router_.send_command(request);
  co_return event || protocol::implies_no_seat(event.error()) ? Status() : event.error();
}

Future<Result<VersionedRecord>> UploadApi::read_record_after_join(pb::UploadClaims claims,
                                                                  bool has_instance_ended) {
  const auto needs_cancellation = [&](const Result<VersionedRecord>& room) {
    return may_get_seat(room, claims) && !has_instance_seat(room, claims) &&
           mixer::can_record_cancellation(room->record) &&
           (has_instance_ended ||
            mixer::get_current_instance_id(room->record, claims.user_id()) != claims.instance_id());
  };
  Result<VersionedRecord> room = co_await read_room_record(key_value_store_, claims.room_id());
  if (!needs_cancellation(room)) co_return std::move(room);
  pb::RoomCommandRequest request = make_member_request(claims);
  request.set_cancels_join(true);
  request.mutable_command()->set_id(
      mixer::get_cancellation_id(claims.user_id(), claims.instance_id()));
  request.mutable_command()->set_kind(pb::COMMAND_SET_READY);
  std::ignore = co_await room_router_.send_command(request);
  room = co_await read_room_record(key_value_store_, claims.room_id());
  if (!needs_cancellation(room)) co_return std::move(room);
  co_return Error{ErrorCode::kUnavailable, "a join of the app instance may still commit"};
}

ApiReply UploadApi::list_undeclared_takes(pb::UploadClaims claims, uint32_t after_number,
                                          bool has_instance_ended) {
  // The seat is read first: if it is gone for good, every take that the instance owes has begun.
  const auto room = co_await read_record_after_join(claims, has_instance_ended);
  if (!room && !room.has_error(ErrorCode::kNotFound)) co_return room.error();
  pb::UploadResponse response;
  response.set_has_seat(has_instance_seat(room, claims) || may_get_seat(room, claims));
  int read_count = 0;
  for (std::string page_token;;) {
    const Result<api::TakePage> page = co_await take_reader_.list_room_takes(
        claims.room_id(), page_token, store::kMaxTakesPerPage);
    if (!page) co_return page.error();
    for (const api::TakeSummary& summary : page->takes()) {
      const TakeId take_id = *parse_take_id(summary.take_id());
      if (take_id.number <= after_number) continue;
      const Result<api::Take> take = co_await take_reader_.get_take(take_id);
      if (!take) co_return take.error();
      if (owes_declaration(take->description(), claims))
        response.add_undeclared_take_numbers(take_id.number);
      if (++read_count == kMaxTakeReadsPerListing ||
          response.undeclared_take_numbers_size() == kMaxListedTakes) {
        response.set_last_listed_take_number(take_id.number);
        co_return api::make_json_response(response);
      }
    }
    if (!page->has_next_page_token()) co_return api::make_json_response(response);
    page_token = page->next_page_token();
  }
}

Future<Result<api::Take>> UploadApi::read_take(TakeId take_id, RangeListing listing) {
  Result<api::Take> take = co_await take_reader_.get_take(take_id, store::kNewestRevision, listing);
  if (!take.has_error(ErrorCode::kNotFound)) co_return std::move(take);
  const Result<bool> is_deleted = co_await store_.is_take_deleted(take_id);
  if (!is_deleted) co_return is_deleted.error();
  if (*is_deleted) co_return make_deleted_take_error(take_id);
  // Not a denial: a mixer that is frozen or cut off can still have the take, and seal it.
  co_return Error{ErrorCode::kNotFound,
                  fmt::format("no store knows take {}, and etcd does not list it; if it was "
                              "recorded, it is lost unless one of its mixers returns",
                              format_take_id(take_id))};
}

}  // namespace cuckoo::coordinator
