#include "client/session/session.h"

#include <algorithm>
#include <map>

#include "base/log.h"
#include "client/session/media_channel.h"
#include "client/session/take_recorder.h"
#include "protocol/capture.h"
#include "protocol/room_state.h"

namespace cuckoo::session {
namespace {

/// Without a primary, or behind on events, for this long, the session asks a coordinator.
constexpr Duration kRejoinTimeout = 1s;
/// The same while no mixer answers at all, so that no failover can be in progress.
constexpr Duration kLostMixersTimeout = 600ms;
/// Spreads the joins of such members, and leaves time for four round trips within 2 s.
constexpr Duration kLostMixersJoinBackoff = 100ms;
constexpr Duration kMinJoinBackoff = 250ms;
constexpr Duration kMaxJoinBackoff = 2s;
/// Applies while the mixers lack only etcd, because in its outage every client of the cluster asks.
constexpr Duration kMaxJoinBackoffWithoutEtcd = 8s;
/// Applies once an offline member has lost its seat, because then no mixer shows that it is back.
constexpr Duration kMaxOfflineJoinBackoff = 500ms;
/// A first join is given up after this long. A resumption never is.
constexpr Duration kFirstJoinTimeout = 15s;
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
/// A member that has captured for longer after its mute was offline, and reports a loss.
constexpr Tick kMaxMuteDelayTicks = 1s / kFrameDuration;

bool is_transient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kUnknownOutcome;
}

Error make_no_path_error() {
  return {ErrorCode::kUnavailable,
          "nothing has arrived from the room's mixers over UDP or TLS since the join; the device "
          "is offline, a firewall blocks both, or the mixers' addresses are unreachable"};
}

/// Membership and the room's state. MediaChannel and TakeRecorder do the rest.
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
        created_at_(scheduler.now()),
        media_(socket, observer, options, state_, announcements_),
        recorder_(scheduler, spool, media_.get_outbox(), observer, instance_id_) {}

  void receive_datagram(const SocketAddress& /*source*/, ByteSpan datagram) override {
    if (!is_active()) return;
    media_.receive_datagram(scheduler_.now(), datagram,
                            [this](ByteSpan bytes) { apply_announcements(bytes); });
  }

  std::optional<MixFrame> peek_mix_frame(ByteSpan datagram) override {
    return media_.peek_mix_frame(datagram);
  }

  bool submit_frame(const CapturedFrame& frame) override {
    const bool may_sing = is_active() && !is_leaving_ && member_.role() != pb::ROLE_LISTENER &&
                          !member_.is_muted() && frame.tick >= min_capture_tick_;
    const bool is_valid = !frame.payload.empty() && frame.payload.size() <= kMaxPayloadBytes &&
                          frame.stamp.segment != 0;
    if (!may_sing || !is_valid || !recorder_.accepts_stamp(frame.stamp)) return false;
    if (is_past_song_end(frame.stamp)) {
      const ByteSpan payload =
          frame.reduced_payload.empty() ? frame.payload : frame.reduced_payload;
      media_.send_frame(scheduler_.now(), {frame.tick, frame.stamp, {}, payload});
      return false;
    }
    if (!media_.send_frame(scheduler_.now(), frame)) return false;
    recorder_.add_frame(frame);
    last_captured_tick_ = frame.tick;
    return true;
  }

  bool declare_unplayed_frame(Stamp stamp) override {
    if (!is_active() || is_leaving_ || member_.is_muted() || is_past_song_end(stamp) ||
        !recorder_.accepts_stamp(stamp))
      return false;
    recorder_.add_unplayed_frame(stamp);
    return true;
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
      if (is_transient(error) && !session.expired()) media_.record_failed_command(scheduler_.now());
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

  [[nodiscard]] const pb::RoomState& get_room_state() const override { return state_; }
  [[nodiscard]] const pb::Member& get_member() const override { return member_; }
  [[nodiscard]] const char* get_transport_name() const override {
    return media_.uses_tunnel() ? "tls" : "udp";
  }
  [[nodiscard]] size_t get_unsaved_frame_count() const override {
    return recorder_.get_unsaved_count();
  }

  void list_working_set(WorkingSet& working_set) const override {
    working_set.add_object(*this);
    const auto& take_numbers = state_.writable_take_numbers();
    working_set.add_bytes(take_numbers.data(), take_numbers.size() * sizeof(uint32_t));
    media_.list_working_set(working_set);
    recorder_.list_working_set(working_set);
  }

  /// Asks a coordinator for the room's state, with jittered backoff, until that is not needed.
  Detached join_room() {
    const std::weak_ptr<RoomSession> session = weak_from_this();
    is_joining_ = true;
    for (Duration backoff = get_first_join_backoff(); !has_ended_;
         backoff = std::clamp(backoff * 2, kMinJoinBackoff, get_max_join_backoff())) {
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
      if (grant) {
        apply_grant(*grant);
      } else if (!should_retry_join(grant.error())) {
        // A closed room is deleted once its takes are finished.
        const bool has_closed =
            state_.is_closed() || (has_joined() && grant.has_error(ErrorCode::kNotFound));
        end_session(has_closed || has_sent_leave_ ? Status() : grant.error());
      }
      // Neither a member who is leaving nor one who cannot regain the seat waits for the mixers.
      if (is_leaving_ ? get_primary_silence() > kRejoinTimeout
                      : !grant && has_joined() && get_primary_silence() > protocol::kMemberTimeout)
        recorder_.release_takes();
    }
    is_joining_ = false;
  }

 private:
  [[nodiscard]] bool has_joined() const { return member_.id() != 0; }
  [[nodiscard]] bool is_active() const { return has_joined() && !has_ended_; }

  /// A later run can declare for this one only with its upload token.
  [[nodiscard]] bool needs_token_first() const {
    return spool_.has_storage() && !has_joined() && recorder_.get_upload_token().empty();
  }

  [[nodiscard]] pb::JoinRequest make_join_request() const {
    pb::JoinRequest request;
    request.set_instance_id(instance_id_);
    request.set_is_resumption(has_joined());
    request.set_is_requested_by_primary(media_.is_rejoin_requested(scheduler_.now()));
    if (needs_token_first()) request.set_requests_token_first(true);
    const RoomTime room_time = media_.estimate_room_time(scheduler_.now()).value_or(RoomTime());
    request.set_room_time_ns(room_time.time_since_epoch().count());
    return request;
  }

  [[nodiscard]] bool has_never_heard_mixer(Duration min_time_since_join) const {
    const Time now = scheduler_.now();
    return has_joined() && now - joined_at_ > min_time_since_join &&
           !media_.estimate_room_time(now);
  }

  [[nodiscard]] bool has_seen_end_of_run() const {
    return min_capture_tick_ == std::numeric_limits<Tick>::max();
  }

  [[nodiscard]] Duration get_primary_silence() const {
    return scheduler_.now() - media_.get_last_acknowledged();
  }

  /// The stop at a song's end can be late or be missed. What follows the end is talk.
  [[nodiscard]] bool is_past_song_end(Stamp stamp) const {
    const auto end = song_ends_.find(stamp.take_number);
    return end != song_ends_.end() && stamp.frame_index >= end->second;
  }

  void record_song_end() {
    std::erase_if(song_ends_, [this](const auto& entry) {
      return !recorder_.accepts_stamp({.take_number = entry.first});
    });
    if (state_.take_number() != 0)
      song_ends_[state_.take_number()] = protocol::get_song_end(state_.song());
  }

  [[nodiscard]] bool needs_rejoin() const {
    return !has_sent_leave_ && (has_lost_room() || media_.has_primary_lost_etcd(scheduler_.now()));
  }

  [[nodiscard]] bool hears_no_mixer() const {
    return has_joined() && get_primary_silence() > kLostMixersTimeout &&
           media_.get_last_received() < scheduler_.now() - kLostMixersTimeout;
  }

  [[nodiscard]] Duration get_first_join_backoff() const {
    if (!has_joined()) return {};
    return hears_no_mixer() ? kLostMixersJoinBackoff : kRejoinTimeout / 2;
  }

  [[nodiscard]] bool has_lost_room() const {
    return get_primary_silence() > kRejoinTimeout || hears_no_mixer() ||
           media_.is_primary_isolated(scheduler_.now()) ||
           media_.get_newest_sequence() > state_.sequence() + protocol::kRecentEventCount;
  }

  [[nodiscard]] Duration get_max_join_backoff() const {
    if (has_joined() && get_primary_silence() > protocol::kMemberTimeout &&
        control_channel_.is_offline())
      return kMaxOfflineJoinBackoff;
    const bool lacks_only_etcd = has_joined() && needs_rejoin() && !has_lost_room();
    return lacks_only_etcd ? kMaxJoinBackoffWithoutEtcd : kMaxJoinBackoff;
  }

  [[nodiscard]] bool should_retry_join(const Error& error) const {
    const bool is_retriable = is_transient(error) || error.code == ErrorCode::kRateLimited ||
                              error.code == ErrorCode::kNoCapacity;
    // A ticket that has expired since the join does not end a session whose link may recover.
    if (has_joined() && error.code == ErrorCode::kUnauthenticated) {
      return get_primary_silence() < protocol::kMemberTimeout;
    }
    return is_retriable && (has_joined() || scheduler_.now() - created_at_ < kFirstJoinTimeout);
  }

  void apply_grant(const pb::JoinGrant& grant) {
    if (grant.member_key().size() != sizeof(protocol::Key) || grant.member().id() == 0) {
      return end_session(Error{ErrorCode::kInternal, "the join grant lacks member or member_key"});
    }
    const bool was_joined = has_joined();
    if (!was_joined) joined_at_ = last_poll_time_ = scheduler_.now();
    protocol::Key member_key;
    std::ranges::copy(as_byte_span(grant.member_key()), member_key.begin());
    // The key changes with the seat, and when the cluster's secret is rotated.
    const bool has_same_key = std::exchange(member_key_, member_key) == member_key;
    recorder_.set_upload_token(grant.upload_token());
    if (was_joined) open_missed_takes(grant);
    if (has_same_key) {
      for (const pb::RoomEvent& event : grant.recent_events()) apply_event(event);
      if (state_.sequence() >= grant.state().sequence())
        return media_.update_placement(scheduler_.now(), random_);
    }
    // Only an upload can settle the frames of a muted period.
    if (was_joined && may_have_missed_mute(grant)) recorder_.release_takes();
    if (member_.is_muted()) min_capture_tick_ = std::max(min_capture_tick_, grant.tick());
    state_ = grant.state();
    member_ = grant.member();
    // It keeps this run's frames apart from another run's, and this run has not stopped capturing.
    if (was_joined) member_.set_first_tick(0);
    record_song_end();
    recorder_.follow_state(state_, member_.id());
    if (!has_same_key) media_.set_identity(member_, member_key);
    media_.update_placement(scheduler_.now(), random_);
    observer_.on_joined(state_, member_);
    if (!was_joined) poll();
  }

  [[nodiscard]] bool may_have_missed_mute(const pb::JoinGrant& grant) const {
    const auto& events = grant.recent_events();
    if (events.empty() || events[0].sequence() > state_.sequence() + 1) return true;
    return std::ranges::any_of(events, [this](const pb::RoomEvent& event) {
      return event.sequence() > state_.sequence() &&
             event.command().kind() == pb::COMMAND_SET_MUTED &&
             event.command().user_id() == member_.user_id();
    });
  }

  /// The member also declares a take that began while it was offline and still had its seat.
  void open_missed_takes(const pb::JoinGrant& grant) {
    pb::RoomState state = state_;
    for (const pb::RoomEvent& event : grant.recent_events()) {
      if (event.sequence() != state.sequence() + 1) continue;
      protocol::apply_event(state, event);
      recorder_.follow_state(state, member_.id());
    }
    // The run can go on to sing in the take that is recording.
    const pb::RoomState& newest = grant.state();
    recorder_.skip_events(state.sequence(),
                          newest.take_number() != 0 ? newest.take_number() : newest.sequence() + 1);
  }

  void apply_announcements(ByteSpan bytes) {
    const uint32_t previous_sequence = state_.sequence();
    pb::RoomEvent event;
    while (true) {
      const ByteSpan announcement = protocol::read_announcement(bytes, event);
      if (announcement.empty()) break;
      if (event.sequence() == state_.sequence() + 1)
        announcements_.append(event.sequence(), announcement);
      apply_event(event);
    }
    // Only now, because one event can drop a mixer that the next lists again.
    if (state_.sequence() != previous_sequence) media_.update_placement(scheduler_.now(), random_);
  }

  /// For an event about this user. A run whose seat timed out sings on, and resumes.
  [[nodiscard]] bool is_end_of_run(const pb::RoomEvent& event) const {
    const pb::Command& command = event.command();
    return command.kind() == pb::COMMAND_REMOVE ||
           (command.kind() == pb::COMMAND_LEAVE && command.id() != 0) ||
           (event.has_member() && event.member().instance_id() != instance_id_);
  }

  /// The servers refuse the frames that were captured while a mute or removal was on its way.
  void settle_muted_frames(Tick mute_tick) {
    const Tick first_refused_tick = mute_tick + protocol::kCaptureSkewTicks;
    if (last_captured_tick_ < first_refused_tick) return;
    if (last_captured_tick_ < mute_tick + kMaxMuteDelayTicks)
      recorder_.mark_muted_frames(last_captured_tick_ + 1 - first_refused_tick);
    recorder_.upload_frames_from(first_refused_tick);
  }

  void apply_event(const pb::RoomEvent& event) {
    if (has_ended_ || event.sequence() != state_.sequence() + 1) return;
    protocol::apply_event(state_, event);
    const pb::Member* member = protocol::find_member(state_, member_.id());
    if (member != nullptr && member->join_sequence() == member_.join_sequence()) {
      if (member->is_muted() && !member_.is_muted()) settle_muted_frames(event.tick());
      if (member_.is_muted()) min_capture_tick_ = event.tick();
      member_ = *member;
    } else if (event.command().user_id() == member_.user_id() && is_end_of_run(event)) {
      if (!has_seen_end_of_run() && !event.has_member()) settle_muted_frames(event.tick());
      min_capture_tick_ = std::numeric_limits<Tick>::max();
    }
    record_song_end();
    recorder_.follow_state(state_, member_.id());
    observer_.on_room_event(event, state_);
    if (event.has_segment()) report_lateness(event);
  }

  void report_lateness(const pb::RoomEvent& event) {
    const std::optional<RoomTime> room_time = media_.estimate_room_time(scheduler_.now());
    const RoomTime start_time = get_tick_start(event.segment().start_tick());
    if (!room_time || *room_time <= start_time) return;
    const Duration lateness = *room_time - start_time;
    log_warning("command {} arrived {} ms after it took effect", event.sequence(), lateness / 1ms);
    observer_.on_late_event(event, lateness);
  }

  void poll() {
    if (has_ended_) return;
    // No mixer could be heard while the app was suspended.
    const Duration interval = scheduler_.now() - std::exchange(last_poll_time_, scheduler_.now());
    if (interval > kRejoinTimeout) joined_at_ += interval;
    if (has_never_heard_mixer(kFirstDatagramTimeout)) return end_session(make_no_path_error());
    if (is_leaving_) recorder_.close_takes();
    recorder_.advance_takes(state_, media_.get_min_capture_stamp());
    if (state_.is_closed() && state_.writable_take_numbers().empty()) return end_session({});
    if (is_leaving_ && !has_sent_leave_ && recorder_.is_finished() &&
        media_.is_last_frame_mixed(scheduler_.now())) {
      send_leave();
    }
    if (get_primary_silence() < kRejoinTimeout)
      spool_.pace_uploads(media_.get_upload_rate_limit(scheduler_.now()));
    if (!is_joining_ && needs_rejoin()) join_room();
    // The room's members are apart until this one has followed.
    if (media_.take_replacement_report()) Promise(backoff_end_).resolve(Unit());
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
      if (event) recorder_.skip_events(state_.sequence(), event->sequence());
      has_left_ = static_cast<bool>(event);
      if (event || protocol::implies_no_seat(event.error()) || has_seen_end_of_run() ||
          state_.is_closed())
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
    request.set_take_number(state_.sequence());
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
    recorder_.end_run(state_.is_closed() || has_left_ || has_seen_end_of_run());
    const bool was_cut_off = status && has_never_heard_mixer(2 * kRejoinTimeout);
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
  const Time created_at_;
  Time joined_at_;
  Time last_poll_time_;

  pb::RoomState state_;
  pb::Member member_;
  Tick last_captured_tick_ = 0;
  /// A device that restarts can deliver frames from before an unmute. The maximum once the run has
  /// ended.
  Tick min_capture_tick_ = 0;
  /// By take number, because the room can choose its next song before a take's last frame.
  std::map<uint32_t, uint32_t> song_ends_;
  protocol::Key member_key_{};
  protocol::AnnouncementLog announcements_;
  MediaChannel media_;
  TakeRecorder recorder_;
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
