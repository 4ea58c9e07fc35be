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
/// The index reports a new primary within milliseconds. Reading etcd covers a stalled watch.
constexpr Duration kRecordReadInterval = 400ms;
/// Between the lookups and attempts of a delivery that is not hedged.
constexpr Duration kUnhedgedRetryInterval = 400ms;
/// From this age, a hedged delivery also waits for a takeover at each standby.
constexpr Duration kTakeoverWaitAge = 100ms;
constexpr Duration kTakeoverWaitInterval = 400ms;
/// Between the attempts to place a lost room again.
constexpr Duration kMaxRecoveryInterval = 800ms;

/// Returns the first multiple of `interval` after `time`, so that deliveries share their lookups.
Time get_next_multiple(Time time, Duration interval) {
  return time + interval - time.time_since_epoch() % interval;
}

pb::RoomPrimary describe_primary(const VersionedRecord& room) {
  const auto& mixers = room.record.state().placement().mixers();
  pb::RoomPrimary primary;
  primary.set_revision(room.revision);
  primary.set_endpoint_id(mixers[0].id());
  primary.set_node_id(mixers[0].node_id());
  for (int index = 1; index < mixers.size(); ++index) {
    pb::RoomPrimary::Standby& standby = *primary.add_standbys();
    standby.set_endpoint_id(mixers[index].id());
    standby.set_node_id(mixers[index].node_id());
  }
  return primary;
}

}  // namespace

// A delivery makes one lookup and one attempt. If it is slow, it is hedged: it polls the index,
// repeats failed attempts quickly, and waits at the standbys. That takes a token unless the primary
// is unreachable, because a slow etcd makes every delivery slow.
template <typename Request, typename Response>
class RoomRouter::Delivery : public std::enable_shared_from_this<Delivery<Request, Response>> {
 public:
  /// A lost room is recovered if `estimate` is set, or for a command while its song is playing.
  Delivery(RoomRouter& router, RoomId room_id, Request request, Duration timeout,
           std::optional<RoomTimeEstimate> estimate = {}, AbandonmentCheck is_abandoned = nullptr)
      : router_(router),
        environment_(router.environment_),
        room_id_(room_id),
        request_(std::move(request)),
        estimate_(estimate),
        is_abandoned_(std::move(is_abandoned)),
        deadline_(start_time_ + timeout) {}

  Future<Result<Response>> start_delivery() {
    look_up_primary();
    schedule_retry();
    return promise_.get_future();
  }

 private:
  /// An endpoint's id, and whether the request goes through another mixer.
  using Attempt = std::pair<uint32_t, bool>;

  [[nodiscard]] bool has_member_lost_mixers() const {
    return estimate_ && estimate_->has_lost_mixers;
  }

  [[nodiscard]] Duration get_age() const { return environment_.scheduler.now() - start_time_; }
  [[nodiscard]] bool awaits_takeover() const { return is_hedged_ && get_age() >= kTakeoverWaitAge; }

  void schedule_retry() {
    const Time now = environment_.scheduler.now();
    const Duration interval =
        get_age() < kBackoffAge || is_primary_lost_ ? kRetryInterval : kBackoffInterval;
    const bool is_aligned = !is_hedged_ && get_age() >= kTakeoverWaitAge;
    environment_.scheduler.schedule_at(
        std::min(is_aligned ? get_next_multiple(now, interval) : now + interval, deadline_),
        [delivery = this->shared_from_this()] { delivery->retry_delivery(); });
  }

  void retry_delivery() {
    if (is_finished_) return;
    const Time now = environment_.scheduler.now();
    if (now >= deadline_ && is_primary_lost_ && router_.recovery_.awaits_clock(room_id_))
      error_.message = "the room lost its mixers in a song, and waits for a member's clock";
    if (now >= deadline_) return fail_delivery(error_);
    if (!is_hedged_ && (pending_attempts_.empty() || get_age() >= kTakeoverWaitAge))
      is_hedged_ = is_primary_unreachable() || router_.hedge_budget_.try_consume(get_age());
    if (is_hedged_ || now >= next_lookup_time_) {
      // A client that has closed only its sending side still gets the answer to its attempt.
      if (!has_sent_attempt_ || !is_abandoned_ || !is_abandoned_()) {
        look_up_primary();
      } else if (pending_attempts_.empty()) {
        return fail_delivery(error_);
      }
    }
    schedule_retry();
  }

  bool is_primary_unreachable() {
    if (is_primary_lost_ || primary_.revision() == 0) return is_primary_lost_;
    const auto mixer = router_.monitor_.find_mixer(primary_.node_id());
    return !mixer || !mixer->load;
  }

  void look_up_primary() {
    next_lookup_time_ = get_next_multiple(environment_.scheduler.now() + kUnhedgedRetryInterval / 2,
                                          kUnhedgedRetryInterval);
    const bool lists_standbys = awaits_takeover();
    router_.locator_.find_primary(room_id_, lists_standbys)
        .then(std::bind_front(&Delivery::try_indexed_primary, this->shared_from_this(),
                              lists_standbys));
  }

  void try_indexed_primary(bool has_standbys, const pb::RoomPrimary& primary) {
    if (is_finished_) return;
    update_primary(primary);
    // A reachable primary that is replaced ends the attempt, and the waits find its successor.
    const bool may_be_replaced = pending_attempts_.empty() || is_primary_unreachable();
    send_attempt(primary_.endpoint_id(), primary_.node_id());
    if (has_standbys) await_takeovers();
    if (is_finished_ || is_reading_) return;
    // The index is silent or lacks the room, or the indexer is of an earlier release.
    const bool lacks_standbys = has_standbys && primary_.standbys().empty() && !has_read_record_;
    const bool is_read_due =
        lacks_standbys || (may_be_replaced && environment_.scheduler.now() >= next_read_time_);
    if (primary_.revision() == 0 || is_recovery_due() ||
        (is_read_due && router_.read_budget_.try_consume(get_age()))) {
      read_record(this->shared_from_this());
    }
  }

  /// True whenever another of the room's mixers has been lost, and then with a backoff unless a
  /// standby holds the room.
  bool is_recovery_due() {
    if (!is_primary_lost_) return false;
    size_t lost_count = 1;
    bool has_standby = false;
    for (const pb::RoomPrimary::Standby& standby : primary_.standbys()) {
      const bool is_lost = is_mixer_lost(router_.monitor_.find_mixer(standby.node_id()).get());
      lost_count += is_lost;
      has_standby |= !is_lost && awaited_endpoints_.contains(standby.endpoint_id());
    }
    const Time now = environment_.scheduler.now();
    if (std::exchange(lost_mixer_count_, lost_count) < lost_count) {
      recovery_interval_ = kRetryInterval;
    } else if (has_standby || now < next_recovery_time_) {
      return false;
    }
    next_recovery_time_ = now + recovery_interval_;
    recovery_interval_ = std::min(2 * recovery_interval_, kMaxRecoveryInterval);
    return true;
  }

  [[nodiscard]] bool is_mixer_lost(const MixerMonitor::Mixer* mixer) const {
    return mixer == nullptr || (mixer->is_silent && has_member_lost_mixers());
  }

  void await_takeovers() {
    const Time now = environment_.scheduler.now();
    if (primary_.revision() == 0 || now < next_wait_time_) return;
    if (!primary_.standbys().empty()) next_wait_time_ = now + kTakeoverWaitInterval;
    router_.monitor_.request_poll(primary_.node_id());
    for (const pb::RoomPrimary::Standby& standby : primary_.standbys())
      await_takeover(this->shared_from_this(), standby);
    if (has_member_lost_mixers()) request_standby_polls();
  }

  void request_standby_polls() {
    for (const pb::RoomPrimary::Standby& standby : primary_.standbys())
      router_.monitor_.request_poll(standby.node_id());
  }

  /// Gets the request to a successor in time to be committed together with its claim.
  Detached await_takeover([[maybe_unused]] std::shared_ptr<Delivery> owner,
                          pb::RoomPrimary::Standby standby) {
    const auto mixer = router_.monitor_.find_mixer(standby.node_id());
    const Duration timeout = deadline_ - environment_.scheduler.now();
    if (is_finished_ || !mixer || timeout <= 0s ||
        !awaited_endpoints_.insert(standby.endpoint_id()).second)
      co_return;
    pb::AwaitTakeoverRequest request;
    request.set_room_id(room_id_);
    request.set_timeout_ms(timeout / 1ms);
    const Result<pb::Empty> takeover = co_await environment_.transport.call<pb::Empty>(
        mixer->node.rpc_address(), request, timeout);
    // The next call of await_takeovers() starts another wait.
    awaited_endpoints_.erase(standby.endpoint_id());
    if (takeover) send_attempt(standby.endpoint_id(), standby.node_id());
  }

  Detached read_record([[maybe_unused]] std::shared_ptr<Delivery> owner) {
    is_reading_ = true;
    const auto room = co_await read_room_record(environment_.key_value_store, room_id_);
    if (room) {
      has_read_record_ = true;
      update_primary(describe_primary(*room));
      if (awaits_takeover()) await_takeovers();
      if (has_member_lost_mixers() && is_primary_lost_) request_standby_polls();
      // The sweep would wait for the song's end.
      const bool is_command_to_song = std::is_same_v<Request, pb::RoomCommandRequest> &&
                                      room->record.state().playback() == pb::PLAYBACK_PLAYING;
      if ((estimate_ || is_command_to_song) && is_primary_lost_) {
        const RoomTimeEstimate estimate = estimate_.value_or(RoomTimeEstimate());
        co_await router_.recovery_.recover_if_lost(*room, estimate);
      }
      send_attempt(primary_.endpoint_id(), primary_.node_id());
    } else if (room.has_error(ErrorCode::kNotFound) && pending_attempts_.empty()) {
      fail_delivery(room.error());
    } else {
      error_ = room.error();
    }
    next_read_time_ = environment_.scheduler.now() + kRecordReadInterval;
    is_reading_ = false;
  }

  void update_primary(const pb::RoomPrimary& primary) {
    if (primary.revision() < primary_.revision() ||
        (primary.revision() == primary_.revision() && primary.standbys().empty()))
      return;
    if (primary.endpoint_id() != primary_.endpoint_id()) {
      is_primary_lost_ = false;
      lost_mixer_count_ = 0;
      next_wait_time_ = Time::min();
    }
    primary_ = primary;
  }

  /// A slow primary gets no second attempt, so a slow etcd causes no retry storm.
  void send_attempt(uint32_t endpoint_id, const std::string& node_id) {
    const Duration timeout = deadline_ - environment_.scheduler.now();
    if (is_finished_ || primary_.revision() == 0 || timeout <= 0s) return;
    const auto mixer = router_.monitor_.find_mixer(node_id);
    if (is_mixer_lost(mixer.get()) && endpoint_id == primary_.endpoint_id())
      is_primary_lost_ = true;
    if (!mixer) return;
    if (!pending_attempts_.contains({endpoint_id, false}))
      start_call({endpoint_id, false}, mixer->node.rpc_address(), request_, timeout);
    if (!mixer->relay_address.empty() && !pending_attempts_.contains({endpoint_id, true})) {
      start_call({endpoint_id, true}, mixer->relay_address,
                 cluster::make_relay_request(node_id, request_.GetTypeName(),
                                             request_.SerializeAsString(), timeout),
                 timeout);
    }
  }

  void start_call(Attempt attempt, const std::string& address, const auto& request,
                  Duration timeout) {
    has_sent_attempt_ = true;
    pending_attempts_.insert(attempt);
    environment_.transport.call<Response>(address, request, timeout)
        .then(std::bind_front(&Delivery::handle_reply, this->shared_from_this(), attempt));
  }

  void handle_reply(Attempt attempt, Result<Response> response) {
    pending_attempts_.erase(attempt);
    if (response && attempt.first == primary_.endpoint_id()) {
      if (const auto mixer = router_.monitor_.find_mixer(primary_.node_id()))
        mixer->record_answer(environment_.scheduler.now());
    }
    if (response) {
      // A status takes no commit, so its latency says nothing about a command's.
      if (!std::exchange(is_finished_, true) && !std::is_same_v<Response, pb::RoomStatus>) {
        router_.hedge_budget_.record_success(get_age());
        router_.read_budget_.record_success(get_age());
      }
      return promise_.resolve(std::move(response));
    }
    switch (response.error().code) {
      case ErrorCode::kNotFound:
        if (attempt.first == primary_.endpoint_id()) is_primary_lost_ = true;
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
  AbandonmentCheck is_abandoned_;
  const Time start_time_ = environment_.scheduler.now();
  const Time deadline_;
  Time next_lookup_time_;
  Time next_wait_time_ = Time::min();
  Time next_read_time_ = start_time_ + kRecordReadInterval;
  Time next_recovery_time_ = Time::min();
  Duration recovery_interval_ = kRetryInterval;
  size_t lost_mixer_count_ = 0;
  /// The newest that the index or etcd has shown.
  pb::RoomPrimary primary_;
  std::set<Attempt> pending_attempts_;
  std::set<uint32_t> awaited_endpoints_;
  bool is_primary_lost_ = false;
  bool has_sent_attempt_ = false;
  bool is_hedged_ = false;
  bool has_read_record_ = false;
  bool is_reading_ = false;
  bool may_have_effect_ = false;
  bool is_finished_ = false;
  Error error_{ErrorCode::kUnavailable, "the room's primary mixer does not answer"};
  Promise<Result<Response>> promise_;
};

template <typename Response, typename Request>
Future<Result<Response>> RoomRouter::deliver_with_permit(RoomId room_id, Request request,
                                                         std::optional<RoomTimeEstimate> estimate,
                                                         AbandonmentCheck is_abandoned) {
  const Time deadline = environment_.scheduler.now() + kTimeout;
  Future<Status> permit = limiter_.start_request(cluster::get_request_class(request), is_abandoned);
  const Status status = co_await permit;
  if (!status) co_return status.error();
  auto reply = std::make_shared<Delivery<Request, Response>>(
                   *this, room_id, std::move(request), deadline - environment_.scheduler.now(),
                   estimate, std::move(is_abandoned))
                   ->start_delivery();
  Result<Response> response = co_await reply;
  limiter_.finish_request();
  co_return std::move(response);
}

Future<Result<pb::RoomEvent>> RoomRouter::send_command(pb::RoomCommandRequest request,
                                                       AbandonmentCheck is_abandoned) {
  const Time deadline = environment_.scheduler.now() + kTimeout;
  auto delivery = deliver_with_permit<pb::RoomEvent>(request.room_id(), request, std::nullopt,
                                                     std::move(is_abandoned));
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

Future<Result<pb::JoinGrant>> RoomRouter::join_room(const pb::RoomJoinRequest& request,
                                                    AbandonmentCheck is_abandoned) {
  const pb::JoinRequest& join = request.join();
  const RoomTimeEstimate estimate{join.room_time_ns(), environment_.scheduler.now(),
                                  join.is_requested_by_primary() || join.is_resumption()};
  return deliver_with_permit<pb::JoinGrant>(request.claims().room_id(), request, estimate,
                                            std::move(is_abandoned));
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
