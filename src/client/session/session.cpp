#include "client/session/session.h"

#include "base/log.h"
#include "client/session/join_policy.h"
#include "protocol/room_state.h"

namespace cuckoo::session {
namespace {

/// A member that has not heard from a mixer this long after its first join has no path to one.
constexpr Duration kFirstDatagramTimeout = 10s;
/// Within this time the room still remembers a command's id.
constexpr Duration kCommandRetryTimeout = 3s;
constexpr Duration kCommandRetryInterval = 200ms;
constexpr Duration kLeaveRetryTimeout = 10s;
constexpr Duration kLeaveRetryInterval = 500ms;
/// How long the end of a session waits for the empty declarations of takes that it missed.
constexpr Duration kMissedTakeTimeout = 3s;
constexpr Duration kEndPollInterval = 50ms;

Error make_no_path_error() {
  return {ErrorCode::kUnavailable,
          "nothing has arrived from the room's mixers over UDP or TLS since the join; the device "
          "is offline, a firewall blocks both, or the mixers' addresses are unreachable"};
}

/// The life cycle of one run's membership, from its join to its end. It passes the rest of
/// Session's calls to its parts.
class RoomSession final : public Session, public std::enable_shared_from_this<RoomSession> {
 public:
  RoomSession(Scheduler& scheduler, Random& random, PathSender& socket,
              ControlChannel& control_channel, spool::Spool& spool, SessionObserver& observer,
              const SessionOptions& options)
      : scheduler_(scheduler),
        random_(random),
        control_channel_(control_channel),
        spool_(spool),
        observer_(observer),
        options_(options),
        instance_id_(random()),
        room_(scheduler, random, instance_id_, {media_, recorder_, capture_gate_, observer}),
        media_(socket, observer, options, room_.get_state(), room_.get_announcements()),
        recorder_(scheduler, spool, media_.get_outbox(), observer, instance_id_) {}

  void receive_datagram(const SocketAddress& /*source*/, ByteSpan datagram) override {
    if (!is_active()) return;
    media_.receive_datagram(scheduler_.now(), datagram,
                            [this](ByteSpan bytes) { room_.apply_announcements(bytes); });
  }

  std::optional<MixFrame> peek_mix_frame(ByteSpan datagram) override {
    return media_.peek_mix_frame(datagram);
  }

  bool submit_frame(const CapturedFrame& frame) override {
    const bool may_sing = is_active() && !is_leaving_ && get_member().role() != pb::ROLE_LISTENER &&
                          !get_member().is_muted() && capture_gate_.allows_tick(frame.tick);
    const bool is_valid = !frame.payload.empty() && frame.payload.size() <= kMaxPayloadBytes &&
                          frame.stamp.segment != 0;
    if (!may_sing || !is_valid || !recorder_.accepts_stamp(frame.stamp)) return false;
    const bool is_past_song_end = capture_gate_.is_past_song_end(frame.stamp);
    // A session outlasts its room only to save frames, which talk would delay on a slow uplink.
    if (get_room_state().is_closed() && (is_past_song_end || !frame.stamp.is_recorded()))
      return false;
    if (is_past_song_end) {
      const ByteSpan payload =
          frame.reduced_payload.empty() ? frame.payload : frame.reduced_payload;
      media_.send_frame(scheduler_.now(), {frame.tick, frame.stamp, {}, payload});
      return false;
    }
    if (!media_.send_frame(scheduler_.now(), frame)) return false;
    recorder_.add_frame(frame);
    capture_gate_.record_frame(frame.tick);
    return true;
  }

  bool declare_unplayed_frame(Stamp stamp) override {
    if (!is_frame_due(stamp)) return false;
    recorder_.add_unplayed_frame(stamp);
    return true;
  }

  [[nodiscard]] bool is_position_open(Stamp stamp) const override {
    return is_active() && !is_leaving_ && stamp.is_recorded() &&
           !capture_gate_.is_past_song_end(stamp) && recorder_.accepts_stamp(stamp);
  }

  bool adjust_missed_frame_count(uint32_t take_number, int64_t count_change) override {
    if (!is_position_open({.take_number = take_number})) return false;
    recorder_.adjust_missed_frame_count(take_number, count_change);
    return true;
  }

  void mark_timing_unverified(Stamp stamp) override {
    if (is_frame_due(stamp)) recorder_.add_unverified_frame(stamp);
  }

  void request_levels() override { media_.get_traffic().request_levels(); }
  void set_audio_report(const AudioReport& report) override { media_.set_audio_report(report); }
  void set_data_saver(bool is_enabled) override { media_.get_traffic().set_data_saver(is_enabled); }
  void require_timing_verification() override { recorder_.require_timing_verification(); }
  void mark_timing_verified(Stamp stamp) override { recorder_.mark_timing_verified(stamp); }
  [[nodiscard]] size_t get_reduced_payload_bytes() const override {
    return media_.get_reduced_payload_bytes();
  }

  Future<Result<pb::RoomEvent>> send_command(pb::Command command) override {
    const std::weak_ptr<RoomSession> session = weak_from_this();
    if (command.id() == 0) command.set_id(random_() | 1);
    const Time retry_end = scheduler_.now() + kCommandRetryTimeout;
    bool may_have_applied = false;
    while (true) {
      Result<pb::RoomEvent> result = co_await control_channel_.send_command(command);
      if (result) co_return result;
      Error error = result.error();
      may_have_applied |= error.code == ErrorCode::kUnknownOutcome;
      if (is_transient(error) && !session.expired())
        media_.get_placement_monitor().record_failed_command(scheduler_.now());
      if (is_transient(error) && !session.expired() && scheduler_.now() < retry_end) {
        co_await scheduler_.sleep_for(kCommandRetryInterval);
        if (!session.expired() && scheduler_.now() < retry_end) continue;
      }
      if (may_have_applied) error.code = ErrorCode::kUnknownOutcome;
      co_return error;
    }
  }

  void leave_room() override {
    if (!std::exchange(is_leaving_, true) && !has_joined()) Promise(backoff_end_).resolve(Unit());
  }

  [[nodiscard]] const pb::RoomState& get_room_state() const override { return room_.get_state(); }
  [[nodiscard]] const pb::Member& get_member() const override { return room_.get_member(); }
  [[nodiscard]] const char* get_transport_name() const override {
    return media_.get_links().uses_tunnel() ? "tls" : "udp";
  }
  [[nodiscard]] size_t get_unsaved_frame_count() const override {
    return recorder_.get_unsaved_count();
  }

  void list_working_set(WorkingSet& working_set) const override {
    working_set.add_object(*this);
    const auto& take_numbers = get_room_state().writable_take_numbers();
    working_set.add_bytes(take_numbers.data(), take_numbers.size() * sizeof(uint32_t));
    media_.list_working_set(working_set);
    recorder_.list_working_set(working_set);
  }

  /// Asks a coordinator for the room's state, with jittered backoff, until that is not needed.
  Detached join_room() {
    const std::weak_ptr<RoomSession> session = weak_from_this();
    is_joining_ = true;
    bool is_overloaded = false;
    for (Duration backoff = join_policy_.get_first_backoff(); !has_ended_;
         backoff = join_policy_.get_next_backoff(backoff, has_sent_leave_, is_overloaded)) {
      backoff_end_ = {};
      scheduler_.schedule_after(
          from_seconds(to_seconds(backoff) * (0.25 + random_.draw_fraction())),
          [promise = backoff_end_] { promise.resolve(Unit()); });
      co_await backoff_end_.get_future();
      if (session.expired()) co_return;
      if (has_ended_ || (has_joined() && !needs_rejoin())) break;
      if (is_leaving_ && !may_have_seat_) co_return end_session({});
      Result<pb::JoinGrant> grant = co_await control_channel_.join_room(make_join_request());
      if (session.expired() || has_ended_) co_return;
      if (grant && !grant->has_member() && needs_token_first() && !grant->upload_token().empty()) {
        recorder_.set_upload_token(grant->upload_token());
        recorder_.prepare_join(grant->state());
        if (is_leaving_ && !may_have_seat_) co_return end_session({});
        grant = co_await control_channel_.join_room(make_join_request());
        if (session.expired() || has_ended_) co_return;
      }
      may_have_seat_ |= grant || grant.has_error(ErrorCode::kUnknownOutcome);
      is_overloaded = !grant && join_policy_.is_overload(grant.error());
      if (grant) {
        apply_grant(*grant);
      } else if (!join_policy_.should_retry_join(grant.error())) {
        // A closed room is deleted once its takes are finished.
        const bool has_closed =
            get_room_state().is_closed() || (has_joined() && grant.has_error(ErrorCode::kNotFound));
        end_session(has_closed || has_sent_leave_ ? Status() : grant.error());
      }
      // Neither a member who is leaving nor one who cannot regain the seat waits for the mixers.
      if (is_leaving_ ? join_policy_.get_primary_silence() > JoinPolicy::kRejoinTimeout
                      : !grant && has_joined() &&
                            join_policy_.get_primary_silence() > protocol::kMemberTimeout)
        recorder_.release_takes();
    }
    is_joining_ = false;
  }

 private:
  [[nodiscard]] bool has_joined() const { return room_.has_joined(); }
  [[nodiscard]] bool is_active() const { return has_joined() && !has_ended_; }

  /// Whether the take expects this member's frame at `stamp`.
  [[nodiscard]] bool is_frame_due(Stamp stamp) const {
    return is_position_open(stamp) && room_.may_capture();
  }

  /// A later run can declare for this one only with its upload token.
  [[nodiscard]] bool needs_token_first() const {
    return spool_.has_storage() && !has_joined() && recorder_.get_upload_token().empty();
  }

  [[nodiscard]] pb::JoinRequest make_join_request() const {
    pb::JoinRequest request;
    request.set_instance_id(instance_id_);
    request.set_is_resumption(has_joined());
    request.set_is_requested_by_primary(
        media_.get_placement_monitor().is_rejoin_requested(scheduler_.now()));
    if (needs_token_first()) request.set_requests_token_first(true);
    const RoomTime room_time =
        media_.get_clock().estimate_room_time(scheduler_.now()).value_or(RoomTime());
    request.set_room_time_ns(room_time.time_since_epoch().count());
    return request;
  }

  [[nodiscard]] bool has_never_heard_mixer(Duration min_time_since_join) const {
    const Time now = scheduler_.now();
    return has_joined() && now - joined_at_ > min_time_since_join &&
           !media_.get_clock().estimate_room_time(now);
  }

  [[nodiscard]] bool needs_rejoin() const {
    return !has_sent_leave_ && join_policy_.needs_rejoin();
  }

  void apply_grant(const pb::JoinGrant& grant) {
    if (grant.member_key().size() != sizeof(protocol::Key) || grant.member().id() == 0) {
      return end_session(Error{ErrorCode::kInternal, "the join grant lacks member or member_key"});
    }
    const bool was_joined = has_joined();
    if (!was_joined) joined_at_ = last_poll_time_ = scheduler_.now();
    room_.apply_grant(grant);
    if (!was_joined && has_joined()) poll();
  }

  void poll() {
    if (has_ended_) return;
    // No mixer could be heard while the app was suspended.
    const Duration interval = scheduler_.now() - std::exchange(last_poll_time_, scheduler_.now());
    if (interval > JoinPolicy::kRejoinTimeout) joined_at_ += interval;
    if (has_never_heard_mixer(kFirstDatagramTimeout)) return end_session(make_no_path_error());
    if (is_leaving_) recorder_.close_takes();
    recorder_.advance_takes(get_room_state(), media_.get_min_capture_stamp());
    if (get_room_state().is_closed() && get_room_state().writable_take_numbers().empty())
      return end_session({});
    if (is_leaving_ && !has_sent_leave_ && recorder_.is_finished() &&
        media_.is_last_frame_mixed(scheduler_.now())) {
      send_leave();
    }
    if (join_policy_.get_primary_silence() < JoinPolicy::kRejoinTimeout)
      spool_.pace_uploads(media_.get_upload_rate_limit(scheduler_.now()));
    if (!is_joining_ && needs_rejoin()) join_room();
    // The room's members are apart until this one has followed.
    if (media_.get_placement_monitor().take_replacement_report())
      Promise(backoff_end_).resolve(Unit());
    scheduler_.schedule_at(media_.poll(scheduler_.now(), random_), [session = weak_from_this()] {
      if (const auto self = session.lock()) self->poll();
    });
  }

  Detached send_leave() {
    const std::weak_ptr<RoomSession> session = weak_from_this();
    has_sent_leave_ = true;
    pb::Command command;
    command.set_kind(pb::COMMAND_LEAVE);
    command.set_flag(true);
    const Time retry_end = scheduler_.now() + kLeaveRetryTimeout;
    while (!has_ended_) {
      const Result<pb::RoomEvent> event = co_await send_command(command);
      if (session.expired() || has_ended_) co_return;
      if (event) recorder_.skip_events(get_room_state().sequence(), event->sequence());
      has_left_ = static_cast<bool>(event);
      if (event || protocol::implies_no_seat(event.error()) ||
          capture_gate_.has_seen_end_of_run() || get_room_state().is_closed())
        co_return end_session({});
      Status status = event.error();
      if (event.has_error(ErrorCode::kUnauthenticated)) {
        auto leave = leave_by_upload();
        status = co_await leave;
        if (session.expired()) co_return;
        if (status) co_return end_session({});
      }
      const bool is_retriable =
          is_transient(status.error()) || status.has_error(ErrorCode::kRateLimited);
      if (!is_retriable || scheduler_.now() >= retry_end)
        co_return end_without_leave(status.error());
      co_await scheduler_.sleep_for(kLeaveRetryInterval);
      if (session.expired()) co_return;
    }
  }

  /// The upload token outlives the ticket.
  Future<Status> leave_by_upload() {
    pb::UploadRequest request;
    request.set_take_number(get_room_state().sequence());
    request.set_lists_undeclared_takes(true);
    request.set_leave_command_id(random_() | 1);
    const Result<pb::UploadResponse> response =
        co_await control_channel_.send_upload(recorder_.get_upload_token(), request);
    co_return response ? Status() : response.error();
  }

  void end_without_leave(Error error) {
    error.message =
        "the leave failed, so the seat stays taken until it times out: " + error.message;
    if (options_.reports_only_own_frames) log_warning("{}", error.message);
    end_session(options_.reports_only_own_frames ? Status() : error);
  }

  void end_session(const Status& status) {
    if (std::exchange(has_ended_, true)) return;
    recorder_.end_run(get_room_state().is_closed() || has_left_ ||
                      capture_gate_.has_seen_end_of_run());
    const bool was_cut_off = status && has_never_heard_mixer(2 * JoinPolicy::kRejoinTimeout);
    report_end_after_uploads(was_cut_off ? make_no_path_error() : status);
  }

  Detached report_end_after_uploads(Status status) {
    const std::weak_ptr<RoomSession> session = weak_from_this();
    const bool is_offline = !status && is_transient(status.error());
    const Time deadline = scheduler_.now() + (is_offline ? Duration() : kMissedTakeTimeout);
    while (!recorder_.is_finished() ||
           (!recorder_.are_missed_takes_declared() && scheduler_.now() < deadline)) {
      co_await scheduler_.sleep_for(kEndPollInterval);
      if (session.expired()) co_return;
    }
    observer_.on_ended(add_frame_loss(status));
  }

  [[nodiscard]] Status add_frame_loss(const Status& status) const {
    const spool::FrameTotals totals = spool_.get_status().totals;
    if (totals.loss) return status;
    if (options_.reports_only_own_frames && !totals.has_own_loss) {
      log_warning("from an earlier run, {}", totals.loss.error().message);
      return status;
    }
    if (status) return totals.loss;
    return Error{status.error().code, status.error().message + "; " + totals.loss.error().message};
  }

  Scheduler& scheduler_;
  Random& random_;
  ControlChannel& control_channel_;
  spool::Spool& spool_;
  SessionObserver& observer_;
  const SessionOptions options_;
  const uint64_t instance_id_;
  Time joined_at_;
  Time last_poll_time_;

  RoomFollower room_;
  MediaChannel media_;
  TakeRecorder recorder_;
  CaptureGate capture_gate_{recorder_};
  JoinPolicy join_policy_{scheduler_, control_channel_, room_, media_};
  Promise<> backoff_end_;
  bool is_joining_ = false;
  bool is_leaving_ = false;
  bool may_have_seat_ = false;
  bool has_sent_leave_ = false;
  bool has_left_ = false;
  bool has_ended_ = false;
};

}  // namespace

std::shared_ptr<Session> create_session(Scheduler& scheduler, Random& random, PathSender& socket,
                                        ControlChannel& control_channel, spool::Spool& spool,
                                        SessionObserver& observer, const SessionOptions& options) {
  auto session = std::make_shared<RoomSession>(scheduler, random, socket, control_channel, spool,
                                               observer, options);
  session->join_room();
  return session;
}

}  // namespace cuckoo::session
