#include "client/capi/event_queue.h"

#include "protocol/room_state.h"
#include "protocol/ticket.h"

namespace cuckoo::capi {
namespace {

constexpr size_t kMaxEventCount = 1024;
constexpr Duration kConnectionTimeout = 1s;

static_assert(CUCKOO_INTERNAL == static_cast<int>(ErrorCode::kInternal));
static_assert(CUCKOO_COMMAND_SET_GAIN == static_cast<int>(pb::COMMAND_SET_GAIN));
static_assert(CUCKOO_MAX_TEXT_BYTES >= std::max({protocol::kMaxNameBytes, protocol::kMaxUserIdBytes,
                                                 protocol::kMaxSongFieldBytes}));

/// `destination` is zeroed.
void copy_text(const std::string& text, std::span<char> destination) {
  text.copy(destination.data(), destination.size() - 1);
}

void describe_room(const pb::RoomState& state, CuckooStatus& status) {
  status.is_playing = state.playback() == pb::PLAYBACK_PLAYING;
  if (state.take_number() != 0)
    copy_text(format_take_id({state.room_id(), state.take_number()}), status.take_id);
  copy_text(state.song().id(), status.song_id);
  copy_text(state.song().track_hash(), status.track_hash);
  for (const pb::Member& member : state.members()) {
    if (status.member_count == std::size(status.members)) return;
    CuckooMember& description = status.members[status.member_count++];
    description = {.is_singer = member.role() != pb::ROLE_LISTENER,
                   .is_muted = member.is_muted(),
                   .is_ready = member.is_ready(),
                   .gain_db = member.gain_db()};
    copy_text(member.user_id(), description.user_id);
    copy_text(member.name(), description.name);
  }
}

}  // namespace

CuckooResult get_result_code(const Status& status) {
  if (status.has_error(ErrorCode::kPermissionDenied) &&
      status.error().message.starts_with(protocol::kRevokedTicketMessage))
    return CUCKOO_UNAUTHENTICATED;
  return status ? CUCKOO_OK
                : static_cast<CuckooResult>(std::min(status.error().code, ErrorCode::kInternal));
}

std::optional<CuckooEvent> EventQueue::wait_for_event(Duration timeout) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_for(lock, timeout, [&] { return !events_.empty(); })) return std::nullopt;
  const CuckooEvent event = events_.front();
  events_.pop_front();
  return event;
}

std::optional<Status> EventQueue::wait_for_end(Duration timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return end_status_.has_value(); });
  return end_status_;
}

Status EventQueue::get_device_status() {
  const std::lock_guard lock(mutex_);
  return device_status_;
}

Status EventQueue::get_spool_status() {
  const std::lock_guard lock(mutex_);
  return spool_status_;
}

CuckooStatus EventQueue::make_status(const session::Session& session,
                                     const spool::SpoolStatus& spool_status,
                                     const session::AudioReport& audio_report, Time now) const {
  CuckooStatus status{.lead_ms = to_milliseconds(audio_report.lead),
                      .playout_delay_ms = to_milliseconds(audio_report.playout_delay),
                      .drift_ppm = audio_report.drift_ppm,
                      .concealed_frame_count = audio_report.concealed_frame_count,
                      .saved_frame_count = spool_status.totals.saved_count,
                      .unsaved_frame_count = spool_status.unsaved_count,
                      .abandoned_frame_count = spool_status.totals.abandoned_count};
  if (const auto& sample = clock_sample_) {
    status.is_connected = now - sample->reply_received < kConnectionTimeout;
    status.round_trip_ms =
        to_milliseconds(sample->reply_received - sample->request_sent - sample->hold_time);
  }
  describe_room(session.get_room_state(), status);
  return status;
}

void EventQueue::on_joined(const pb::RoomState& state, const pb::Member& /*self*/) {
  resume_frame_index_ = state.resume_frame_index();
  push_event({.type = CUCKOO_EVENT_JOINED, .sequence = state.sequence()});
}

void EventQueue::on_room_event(const pb::RoomEvent& event, const pb::RoomState& state) {
  const uint32_t previous_frame_index =
      std::exchange(resume_frame_index_, state.resume_frame_index());
  // The later kinds are the mixers' own bookkeeping.
  if (event.command().kind() > pb::COMMAND_SET_GAIN) return;
  CuckooEvent result{.type = CUCKOO_EVENT_COMMAND,
                     .sequence = event.sequence(),
                     .command = static_cast<CuckooCommand>(event.command().kind())};
  const pb::Segment& segment = event.segment();
  const uint32_t entered_frame_index = state.playback() == pb::PLAYBACK_PLAYING
                                           ? segment.start_frame_index()
                                           : state.resume_frame_index();
  // While no song plays, these start no segment.
  const bool leaves_resume_position =
      !event.has_segment() &&
      (result.command == CUCKOO_COMMAND_SEEK || result.command == CUCKOO_COMMAND_STOP ||
       result.command == CUCKOO_COMMAND_CLOSE);
  result.position_left =
      int64_t{leaves_resume_position ? previous_frame_index : segment.left_frame_index()} *
      kFrameSamples;
  result.position_entered = int64_t{entered_frame_index} * kFrameSamples;
  copy_text(event.has_member() ? event.member().user_id() : event.command().user_id(),
            result.user_id);
  push_event(result);
  if (!event.is_capture_position_unknown()) return;
  result.type = CUCKOO_EVENT_CAPTURE_POSITION_UNKNOWN;
  push_event(result);
}

void EventQueue::on_late_event(const pb::RoomEvent& event, Duration lateness) {
  const pb::Segment& segment = event.segment();
  const int64_t late_sample_count = lateness * kFrameSamples / kFrameDuration;
  push_event({.type = CUCKOO_EVENT_LATE_COMMAND,
              .sequence = event.sequence(),
              .command = static_cast<CuckooCommand>(event.command().kind()),
              .position_left = int64_t{segment.left_frame_index()} * kFrameSamples,
              .position_entered =
                  segment.take_number() == 0
                      ? 0
                      : int64_t{segment.start_frame_index()} * kFrameSamples + late_sample_count});
}

void EventQueue::on_device_error(const Error& error) {
  {
    const std::lock_guard lock(mutex_);
    device_status_ = error;
  }
  push_event({.type = CUCKOO_EVENT_DEVICE_ERROR, .result = get_result_code(error)});
}

void EventQueue::on_spool_error(const Error& error) {
  {
    const std::lock_guard lock(mutex_);
    spool_status_ = error;
  }
  push_event({.type = CUCKOO_EVENT_SPOOL_ERROR, .result = get_result_code(error)});
}

void EventQueue::on_ended(const Status& status) {
  {
    const std::lock_guard lock(mutex_);
    end_status_ = status;
  }
  push_event({.type = CUCKOO_EVENT_ENDED,
              .result = has_abandoned_frame_ ? CUCKOO_DATA_LOSS : get_result_code(status)});
}

void EventQueue::push_event(const CuckooEvent& event) {
  const std::lock_guard lock(mutex_);
  if (events_.size() == kMaxEventCount) {
    events_.assign(1, {.type = CUCKOO_EVENT_JOINED, .sequence = events_.back().sequence});
  }
  events_.push_back(event);
  changed_.notify_all();
}

}  // namespace cuckoo::capi
