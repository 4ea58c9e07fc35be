#include "coordinator/rooms/room_router.h"

#include <fmt/core.h>

#include "cluster/closed_room.h"
#include "cluster/relay.h"
#include "coordinator/timeout.h"
#include "mixer/commands/command_rules.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kRetryInterval = 50ms;
/// A delivery that outlasts a failover is waiting for etcd, along with those of every other room.
constexpr Duration kBackoffAge = 1s;
constexpr Duration kBackoffInterval = 200ms;
/// The reads that only guard against a stalled watch are skipped while this many are pending.
constexpr size_t kMaxPendingReads = 8;
/// The index reports a new primary within milliseconds. Reading etcd covers a stalled watch.
constexpr Duration kRecordReadInterval = 400ms;
/// From this age, a delivery also waits for a takeover at each standby.
constexpr Duration kTakeoverWaitAge = 100ms;

WorkClass get_request_class(const pb::RoomCommandRequest& request) {
  const pb::CommandKind kind = request.command().kind();
  return kind == pb::COMMAND_SET_SONG || kind == pb::COMMAND_SET_READY ? WorkClass::kJoining
                                                                       : WorkClass::kSinging;
}

WorkClass get_request_class(const pb::RoomJoinRequest& request) {
  return request.join().is_resumption() ? WorkClass::kSinging : WorkClass::kJoining;
}

}  // namespace

template <typename Request, typename Response>
class RoomRouter::Delivery : public std::enable_shared_from_this<Delivery<Request, Response>> {
 public:
  /// A lost room is recovered if `estimate` is set, or for a command while its song is playing.
  Delivery(RoomRouter& router, RoomId room_id, Request request, Duration timeout,
           std::optional<RoomTimeEstimate> estimate = {})
      : router_(router),
        environment_(router.environment_),
        room_id_(room_id),
        request_(std::move(request)),
        estimate_(estimate),
        deadline_(environment_.scheduler.now() + timeout),
        takeover_wait_time_(environment_.scheduler.now() + kTakeoverWaitAge),
        backoff_time_(environment_.scheduler.now() + kBackoffAge),
        next_read_time_(environment_.scheduler.now() + kRecordReadInterval) {}

  Future<Result<Response>> start_delivery() {
    retry_delivery();
    return promise_.get_future();
  }

 private:
  /// An endpoint's id, and whether the request goes through another mixer.
  using Attempt = std::pair<uint32_t, bool>;

  [[nodiscard]] bool has_member_lost_mixers() const {
    return estimate_ && estimate_->has_lost_mixers;
  }

  void retry_delivery() {
    if (is_finished_) return;
    const Time now = environment_.scheduler.now();
    if (now >= deadline_ && is_primary_lost_ && router_.recovery_.awaits_clock(room_id_))
      error_.message = "the room lost its mixers in a song, and waits for a member's clock";
    if (now >= deadline_) return fail_delivery(error_);
    if (!awaits_takeover_ && now >= takeover_wait_time_ &&
        router_.takeover_wait_limit_.try_consume(now)) {
      awaits_takeover_ = true;
      next_read_time_ = now;
    }
    router_.locator_.find_primary(room_id_).then(
        std::bind_front(&Delivery::try_indexed_primary, this->shared_from_this()));
    environment_.scheduler.schedule_at(
        std::min(
            now + (now < backoff_time_ || is_primary_lost_ ? kRetryInterval : kBackoffInterval),
            deadline_),
        [delivery = this->shared_from_this()] { delivery->retry_delivery(); });
  }

  /// Gets the request to a successor in time to be committed together with its claim.
  Detached await_takeover([[maybe_unused]] std::shared_ptr<Delivery> owner,
                          pb::MixerEndpoint standby) {
    const auto mixer = router_.monitor_.find_mixer(standby.node_id());
    const Duration timeout = deadline_ - environment_.scheduler.now();
    if (is_finished_ || !mixer || timeout <= 0s || !awaited_endpoints_.insert(standby.id()).second)
      co_return;
    pb::AwaitTakeoverRequest request;
    request.set_room_id(room_id_);
    request.set_timeout_ms(timeout / 1ms);
    const Result<pb::Empty> takeover = co_await environment_.transport.call<pb::Empty>(
        mixer->node.rpc_address(), request, timeout);
    // The next read of the record starts another wait.
    awaited_endpoints_.erase(standby.id());
    if (takeover) send_attempt(standby);
  }

  void try_indexed_primary(const pb::RoomPrimary& primary) {
    if (is_finished_) return;
    update_primary(primary.revision(), primary.endpoint_id(), primary.node_id());
    send_attempt(primary_);
    const Time now = environment_.scheduler.now();
    const bool is_read_due =
        now >= next_read_time_ && router_.pending_read_count_ < kMaxPendingReads;
    if (!is_reading_ && (primary.revision() == 0 || is_primary_lost_ ||
                         (is_read_due && router_.read_limit_.try_consume(now)))) {
      read_record(this->shared_from_this());
    }
  }

  Detached read_record(std::shared_ptr<Delivery> owner) {
    is_reading_ = true;
    ++router_.pending_read_count_;
    const auto room = co_await read_room_record(environment_.key_value_store, room_id_);
    --router_.pending_read_count_;
    if (room) {
      const pb::MixerEndpoint& primary = room->record.state().placement().mixers(0);
      update_primary(room->revision, primary.id(), primary.node_id());
      for (const pb::MixerEndpoint& endpoint : room->record.state().placement().mixers()) {
        if (awaits_takeover_ && endpoint.id() != primary_.id()) await_takeover(owner, endpoint);
        if (has_member_lost_mixers()) router_.monitor_.request_poll(endpoint.node_id());
      }
      // The sweep would wait for the song's end.
      const bool is_command_to_song = std::is_same_v<Request, pb::RoomCommandRequest> &&
                                      room->record.state().playback() == pb::PLAYBACK_PLAYING;
      if ((estimate_ || is_command_to_song) && is_primary_lost_) {
        const RoomTimeEstimate estimate = estimate_.value_or(RoomTimeEstimate());
        co_await router_.recovery_.recover_if_lost(*room, estimate);
      }
      send_attempt(primary_);
    } else if (room.has_error(ErrorCode::kNotFound) && pending_attempts_.empty()) {
      fail_delivery(room.error());
    } else {
      error_ = room.error();
    }
    next_read_time_ = environment_.scheduler.now() + kRecordReadInterval;
    is_reading_ = false;
  }

  void update_primary(cluster::Revision revision, uint32_t id, const std::string& node_id) {
    if (revision <= revision_) return;
    revision_ = revision;
    if (id != primary_.id()) is_primary_lost_ = false;
    primary_.set_id(id);
    primary_.set_node_id(node_id);
  }

  /// A slow primary gets no second attempt, so a slow etcd causes no retry storm.
  void send_attempt(const pb::MixerEndpoint& endpoint) {
    const Duration timeout = deadline_ - environment_.scheduler.now();
    if (is_finished_ || revision_ == 0 || timeout <= 0s) return;
    const auto mixer = router_.monitor_.find_mixer(endpoint.node_id());
    const bool is_lost = !mixer || (mixer->is_silent && has_member_lost_mixers());
    if (is_lost && endpoint.id() == primary_.id()) is_primary_lost_ = true;
    if (!mixer) return;
    if (!pending_attempts_.contains({endpoint.id(), false}))
      start_call({endpoint.id(), false}, mixer->node.rpc_address(), request_, timeout);
    if (!mixer->relay_address.empty() && !pending_attempts_.contains({endpoint.id(), true})) {
      start_call({endpoint.id(), true}, mixer->relay_address,
                 cluster::make_relay_request(endpoint.node_id(), request_.GetTypeName(),
                                             request_.SerializeAsString(), timeout),
                 timeout);
    }
  }

  void start_call(Attempt attempt, const std::string& address, const auto& request,
                  Duration timeout) {
    pending_attempts_.insert(attempt);
    environment_.transport.call<Response>(address, request, timeout)
        .then(std::bind_front(&Delivery::handle_reply, this->shared_from_this(), attempt));
  }

  void handle_reply(Attempt attempt, Result<Response> response) {
    pending_attempts_.erase(attempt);
    if (response) {
      is_finished_ = true;
      return promise_.resolve(std::move(response));
    }
    switch (response.error().code) {
      case ErrorCode::kNotFound:
        if (attempt.first == primary_.id()) is_primary_lost_ = true;
        return;
      case ErrorCode::kUnknownOutcome:
        may_have_effect_ = true;
        [[fallthrough]];
      case ErrorCode::kUnavailable:
        error_ = {ErrorCode::kUnavailable, response.error().message};
        return;
      default:
        return fail_delivery(response.error());
    }
  }

  void fail_delivery(Error error) {
    if (may_have_effect_ || !pending_attempts_.empty()) {
      error = {ErrorCode::kUnknownOutcome,
               fmt::format("the request may still take effect (last error: {})", error.message)};
    }
    is_finished_ = true;
    promise_.resolve(std::move(error));
  }

  RoomRouter& router_;
  Environment environment_;
  RoomId room_id_;
  Request request_;
  std::optional<RoomTimeEstimate> estimate_;
  Time deadline_;
  Time takeover_wait_time_;
  Time backoff_time_;
  Time next_read_time_;
  cluster::Revision revision_ = 0;
  pb::MixerEndpoint primary_;
  std::set<Attempt> pending_attempts_;
  std::set<uint32_t> awaited_endpoints_;
  bool is_primary_lost_ = false;
  bool awaits_takeover_ = false;
  bool is_reading_ = false;
  bool may_have_effect_ = false;
  bool is_finished_ = false;
  Error error_{ErrorCode::kUnavailable, "the room's primary mixer does not answer"};
  Promise<Result<Response>> promise_;
};

template <typename Response, typename Request>
Future<Result<Response>> RoomRouter::deliver_with_permit(RoomId room_id, Request request,
                                                         std::optional<RoomTimeEstimate> estimate) {
  const Time deadline = environment_.scheduler.now() + kTimeout;
  const Status status = co_await limiter_.start_request(get_request_class(request));
  if (!status) co_return status.error();
  auto reply =
      std::make_shared<Delivery<Request, Response>>(
          *this, room_id, std::move(request), deadline - environment_.scheduler.now(), estimate)
          ->start_delivery();
  Result<Response> response = co_await reply;
  limiter_.finish_request();
  co_return std::move(response);
}

Future<Result<pb::RoomEvent>> RoomRouter::send_command(pb::RoomCommandRequest request) {
  const Time deadline = environment_.scheduler.now() + kTimeout;
  auto delivery = deliver_with_permit<pb::RoomEvent>(request.room_id(), request, std::nullopt);
  Result<pb::RoomEvent> event = co_await delivery;
  if (!event.has_error(ErrorCode::kNotFound)) co_return std::move(event);
  auto lookup = limit_duration(
      environment_.scheduler,
      cluster::read_closed_room(environment_.key_value_store, request.room_id()),
      deadline - environment_.scheduler.now(),
      {ErrorCode::kUnavailable, "etcd did not return the closed room's commands in time"});
  const Result<pb::RoomRecord> results = co_await lookup;
  if (!results) co_return results.error();
  co_return mixer::find_first_result(*results, request).value_or(std::move(event));
}

Future<Result<pb::JoinGrant>> RoomRouter::join_room(const pb::RoomJoinRequest& request) {
  const pb::JoinRequest& join = request.join();
  const RoomTimeEstimate estimate{join.room_time_ns(), environment_.scheduler.now(),
                                  join.is_requested_by_primary() || join.is_resumption()};
  return deliver_with_permit<pb::JoinGrant>(request.claims().room_id(), request, estimate);
}

Future<Result<pb::RoomStatus>> RoomRouter::get_room_status(RoomId room_id, Duration timeout,
                                                           const pb::TicketClaims* reader) {
  pb::RoomStatusRequest request;
  if (reader != nullptr) *request.mutable_reader() = *reader;
  request.set_room_id(room_id);
  return std::make_shared<Delivery<pb::RoomStatusRequest, pb::RoomStatus>>(*this, room_id, request,
                                                                           timeout)
      ->start_delivery();
}

}  // namespace cuckoo::coordinator
