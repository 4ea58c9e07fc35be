#include "coordinator/uploads/upload_api.h"

#include <fmt/core.h>

#include "coordinator/index/room_index.h"
#include "coordinator/timeout.h"
#include "coordinator/uploads/proven_capture.h"
#include "mixer/commands/former_instances.h"
#include "protocol/capture_proof.h"
#include "protocol/take_timeline.h"
#include "store/client/erasure_record.h"
#include "store/client/take_catalog.h"

namespace cuckoo::coordinator {
namespace {

// Per coordinator, room and user. The rate is 100 times that at which frames are captured.
constexpr int kUploadsPerSecond = 10;
constexpr int kMaxActiveUploads = 4;
constexpr int kMaxListedTakes = 4;
constexpr int kMaxTakeReadsPerListing = 32;
constexpr Duration kPrimaryStatusTimeout = 1s;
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

/// True if an event after `announced_sequence` names a position or changes a capture window.
bool has_movable_event(const pb::RoomRecord& record, uint32_t announced_sequence) {
  return std::ranges::any_of(record.recent_events(), [&](const pb::RoomEvent& event) {
    const pb::CommandKind kind = event.command().kind();
    return event.sequence() > std::max(announced_sequence, record.fixed_sequence()) &&
           (event.has_segment() || kind == pb::COMMAND_JOIN || kind == pb::COMMAND_LEAVE ||
            kind == pb::COMMAND_REMOVE || kind == pb::COMMAND_SET_MUTED);
  });
}

bool refuses_by_room_record(const Result<UploadPlan>& plan) {
  return plan && plan->uses_room_record && !plan->response.refused_ranges().empty();
}

/// Stands for a take that only a capture proof can describe. It has no revision.
api::Take make_undescribed_take(TakeId take_id) {
  api::Take take;
  take.set_take_id(format_take_id(take_id));
  take.set_state(api::TAKE_STATE_FINISHED);
  take.mutable_description()->set_room_id(take_id.room_id);
  take.mutable_description()->set_number(take_id.number);
  return take;
}

Error make_erased_user_error(TakeId take_id) {
  return {ErrorCode::kPermissionDenied,
          fmt::format("the user was erased from take {}", format_take_id(take_id))};
}

Error make_deleted_take_error(TakeId take_id) {
  return {ErrorCode::kPermissionDenied, fmt::format("take {} is deleted", format_take_id(take_id))};
}

}  // namespace

UploadApi::UploadApi(Scheduler& scheduler, cluster::KeyValueStore& key_value_store,
                     TakeReader& take_reader, store::StoreClient& store, RoomRouter& room_router,
                     const Authenticator& authenticator, Duration max_overrun)
    : scheduler_(scheduler),
      key_value_store_(key_value_store),
      take_reader_(take_reader),
      store_(store),
      room_router_(room_router),
      authenticator_(authenticator),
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
  Result<UploadPlan> plan = co_await make_final_plan(*request.upload_claims, *upload);
  while (plan && plan->delay > Duration()) {
    co_await scheduler_.sleep_for(plan->delay);
    plan = co_await make_final_plan(*request.upload_claims, *upload);
  }
  if (!plan) co_return plan.error();
  const store::TakeAddition& addition = plan->addition;
  const bool has_addition = !addition.frames.empty() ||
                            !addition.participant.declarations().empty() || addition.proven_capture;
  if (has_addition) {
    const Status status = co_await store_.add_to_take(addition);
    if (status.has_error(ErrorCode::kNotFound)) co_return make_deleted_take_error(take_id);
    if (!status) co_return status.error();
  }
  if (!plan->has_undecided_frames) co_return api::make_json_response(plan->response);
  Error error = make_undecided_error(format_take_id(take_id));
  if (has_addition) error.code = ErrorCode::kUnknownOutcome;
  co_return error;
}

Future<Result<UploadPlan>> UploadApi::make_final_plan(const pb::UploadClaims& claims,
                                                      const pb::UploadRequest& upload) {
  Result<UploadPlan> plan = co_await make_plan(claims, upload);
  if (!refuses_by_room_record(plan)) co_return std::move(plan);
  // Every read after this one has the final ticks of the events that the primary has announced.
  const Result<pb::RoomStatus> status =
      co_await room_router_.get_room_status(claims.room_id(), kPrimaryStatusTimeout);
  Result<VersionedRecord> room = co_await read_room_record(key_value_store_, claims.room_id());
  const uint32_t announced_sequence =
      std::max(status ? status->state().sequence() : 0, room ? room->record.fixed_sequence() : 0);
  plan = co_await make_plan(claims, upload);
  if (!refuses_by_room_record(plan)) co_return std::move(plan);
  room = co_await read_room_record(key_value_store_, claims.room_id());
  if (room && !has_movable_event(room->record, announced_sequence)) co_return std::move(plan);
  co_return Error{ErrorCode::kUnavailable,
                  "a command that decides on the frames is not announced yet"};
}

Future<Result<UploadPlan>> UploadApi::make_plan(const pb::UploadClaims& claims,
                                                const pb::UploadRequest& upload) {
  const TakeId take_id{claims.room_id(), upload.take_number()};
  // The record is read first: it is deleted only once the take has its windows.
  auto pending_room = read_room_record(key_value_store_, take_id.room_id);
  co_await wait_until_ready(scheduler_, pending_room, kWindowReadTimeout);
  const bool is_room_late = !pending_room.is_ready();
  const RangeListing listing =
      upload.counted_ranges().empty() ? RangeListing::kAsStored : RangeListing::kComplete;
  Result<api::Take> take = co_await read_take(take_id, listing);
  if (!take) {
    if (upload.capture_proof().empty() || !upload.counted_ranges().empty() ||
        take.has_error(ErrorCode::kPermissionDenied))
      co_return take.error();
    const bool is_undescribed = co_await is_take_undescribed(take_id);
    if (!is_undescribed) co_return take.error();
    Result<UploadPlan> plan =
        co_await plan_for_take(make_undescribed_take(take_id), claims, upload);
    if (plan.has_error(ErrorCode::kPermissionDenied)) co_return std::move(plan);
    // The stores may have more of the description, which their seal will show. They seal only an
    // idle take, so a request that the client will repeat writes only to a take that they lack.
    if (plan && plan->response.refused_ranges().empty() &&
        (!plan->has_undecided_frames || take.has_error(ErrorCode::kNotFound)))
      co_return std::move(plan);
    co_return take.error();
  }
  bool uses_room_record = take->state() != api::TAKE_STATE_FINISHED;
  if (!is_room_late || has_unsettled_frame(*take, claims, upload)) {
    const Result<VersionedRecord> room = co_await pending_room;
    if (!room && !room.has_error(ErrorCode::kNotFound) &&
        has_unsettled_frame(*take, claims, upload))
      co_return room.error();
    if (is_room_late) take = co_await read_take(take_id, listing);
    if (!take) co_return take.error();
    if (room) uses_room_record |= apply_unsettled_captures(room->record, *take);
  }
  Result<UploadPlan> plan = co_await plan_for_take(std::move(*take), claims, upload);
  if (plan) plan->uses_room_record = uses_room_record;
  co_return std::move(plan);
}

Future<Result<UploadPlan>> UploadApi::plan_for_take(api::Take take, const pb::UploadClaims& claims,
                                                    const pb::UploadRequest& upload) {
  const TakeId take_id{claims.room_id(), upload.take_number()};
  UploadContext context{.now = scheduler_.get_wall_time(), .max_overrun = max_overrun_};
  std::optional<store::ProvenCapture> proven_capture;
  if (has_partial_description(take)) {
    context.is_recovered = true;
    if (take.revision() != 0) {
      const Result<pb::Manifest> manifest = co_await store_.get_manifest(take_id, take.revision());
      if (!manifest) co_return manifest.error();
      if (std::ranges::count(manifest->erased_member_ids(), claims.member_id()) != 0)
        co_return make_erased_user_error(take_id);
      context.is_recovered = manifest->is_recovered();
    }
    const auto proof = protocol::verify_capture_proof(authenticator_.get_secrets(), take_id,
                                                      upload.capture_proof());
    // A cluster that was restored from the bucket cannot order its erasures against the lost one's
    // takes.
    if (proof && (!proof->has_origin() ||
                  proof->origin().cluster_id() ==
                      store_.get_catalog().get_environment().etcd_guard.get_cluster_id()))
      proven_capture = apply_capture_proof(*proof, claims, take);
  }
  if (proven_capture) {
    // The erasure can have completed while no store knew of this user in the take.
    pb::TakeDescription description = proven_capture->timeline;
    description.set_room_id(take_id.room_id);
    description.set_number(take_id.number);
    const Result<bool> is_erased =
        co_await store::is_user_erased(store_.get_catalog(), description, claims.user_id());
    if (!is_erased) co_return is_erased.error();
    if (*is_erased) co_return make_erased_user_error(take_id);
  }
  context.reached_tick = find_reached_tick(take.description(), claims);
  Result<UploadPlan> plan = plan_upload(take, claims, upload, context);
  if (plan.has_error(ErrorCode::kNotFound) && take.revision() != 0) {
    // The mixer and the coordinator that dated the take can have shared one wrong clock.
    const Result<int64_t> sealed_unix_ms = co_await store_.get_sealed_unix_ms(take_id);
    if (!sealed_unix_ms) co_return sealed_unix_ms.error();
    context.sealed_unix_ms = *sealed_unix_ms;
    plan = plan_upload(take, claims, upload, context);
  }
  if (plan) plan->addition.proven_capture = std::move(proven_capture);
  co_return std::move(plan);
}

Future<bool> UploadApi::is_take_undescribed(TakeId take_id) {
  const Result<VersionedRecord> room = co_await read_room_record(key_value_store_, take_id.room_id);
  if (!room.has_error(ErrorCode::kNotFound)) co_return false;
  const Result<pb::Manifest> manifest = co_await store_.get_manifest(take_id);
  co_return manifest.has_error(ErrorCode::kNotFound);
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
      if (take_id.number <= after_number || summary.state() == api::TAKE_STATE_DAMAGED) continue;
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
