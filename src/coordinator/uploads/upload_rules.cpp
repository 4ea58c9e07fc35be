#include "coordinator/uploads/upload_rules.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/capture_permit.h"
#include "protocol/take_timeline.h"

namespace cuckoo::coordinator {
namespace {

/// How far this coordinator's wall clock may be behind both that dated the room.
constexpr Duration kMaxWallClockLag = 10s;

Error make_upload_denial(std::string message) {
  return {ErrorCode::kPermissionDenied, std::move(message)};
}

/// A take that was finished without its room's record can lack the last segments that its singers
/// heard of, or have one only from its first saved frame on.
bool may_be_in_lost_segment(const api::Take& take, Stamp stamp) {
  const pb::TakeDescription& description = take.description();
  return has_partial_description(take) && stamp.segment > description.number() &&
         stamp.frame_index < protocol::get_song_end(description.song());
}

/// Returns the tick from which the participant's permission to sing no longer changes.
int64_t get_last_window_tick(const pb::Participant& participant) {
  if (participant.windows().empty()) return 0;
  const pb::CaptureWindow& window = *participant.windows().rbegin();
  return std::max(window.first_tick(), window.end_tick());
}

bool has_frame(const api::Stem& stem, Stamp stamp) {
  const auto range =
      std::ranges::upper_bound(stem.ranges(), stamp, {}, [](const api::FrameRun& run) {
        return Stamp{run.segment(), run.first_frame_index() + run.frame_count()};
      });
  return range != stem.ranges().end() &&
         Stamp{range->segment(), range->first_frame_index()} <= stamp;
}

const api::Stem& get_stem(const api::Take& take, MemberId member_id) {
  const auto stem = std::ranges::find(take.stems(), member_id, &api::Stem::member_id);
  return stem == take.stems().end() ? api::Stem::default_instance() : *stem;
}

/// Both lists are in stamp order.
uint32_t count_missing_frames(const api::Stem& stem, const protocol::FrameRanges& ranges) {
  uint64_t missing_count = 0;
  auto run = stem.ranges().begin();
  for (const pb::FrameRange& range : ranges) {
    const Stamp begin{range.segment(), range.first_frame_index()};
    const Stamp end{range.segment(), range.first_frame_index() + range.frame_count()};
    missing_count += range.frame_count();
    for (; run != stem.ranges().end(); ++run) {
      const Stamp run_end{run->segment(), run->first_frame_index() + run->frame_count()};
      const Stamp overlap_begin = std::max(begin, Stamp{run->segment(), run->first_frame_index()});
      const Stamp overlap_end = std::min(end, run_end);
      if (overlap_begin < overlap_end)
        missing_count -= overlap_end.frame_index - overlap_begin.frame_index;
      if (run_end > end) break;
    }
  }
  return std::min<uint64_t>(missing_count, UINT32_MAX);
}

Status plan_declaration(const pb::Participant& participant, const pb::UploadClaims& claims,
                        const pb::CaptureDeclaration& declaration, UploadPlan& plan) {
  if (declaration.instance_id() != claims.instance_id())
    return make_upload_denial("the declaration's instance_id is not that of the upload token");
  const auto known = std::ranges::find(participant.declarations(), claims.instance_id(),
                                       &pb::CaptureDeclaration::instance_id);
  // An instance without an entry had no singer's seat in the take, and owes no declaration.
  if (known != participant.declarations().end() && known->version() < declaration.version())
    *plan.addition.participant.add_declarations() = declaration;
  return {};
}

}  // namespace

Error make_undecided_error(std::string_view take_id) {
  return {ErrorCode::kUnavailable,
          fmt::format("the last capture windows of take {} were lost with etcd's data; the frames "
                      "can be saved only if one of its mixers returns",
                      take_id)};
}

bool apply_unsettled_captures(const pb::RoomRecord& record, api::Take& take) {
  bool has_capture = false;
  for (const auto& capture : record.unsettled_captures()) {
    if (capture.take_number() != take.description().number()) continue;
    has_capture = true;
    for (pb::Participant& participant : *take.mutable_description()->mutable_participants()) {
      if (participant.member_id() == capture.member_id())
        *participant.mutable_windows() = capture.windows();
    }
  }
  return has_capture;
}

bool has_unsettled_frame(const api::Take& take, const pb::UploadClaims& claims,
                         const pb::UploadRequest& upload) {
  const pb::TakeDescription& description = take.description();
  const auto participant =
      std::ranges::find(description.participants(), claims.user_id(), &pb::Participant::user_id);
  if (participant == description.participants().end() || description.segments().empty())
    return false;
  const protocol::CapturePermit permit(description, *participant, claims.instance_id());
  const auto settled_tick =
      std::max<int64_t>(protocol::get_stop_tick(description), get_last_window_tick(*participant));
  return std::ranges::any_of(upload.runs(), [&](const pb::UploadRequest::Run& run) {
    const Stamp last_stamp{run.segment(), run.first_frame_index() + run.payloads_size() - 1};
    return permit.find_capture_tick(last_stamp) > settled_tick;
  });
}

std::pair<int64_t, int64_t> estimate_current_ticks(const pb::TakeDescription& description,
                                                   const pb::UploadClaims& claims, WallTime now) {
  const int64_t first_tick = description.segments(0).start_tick();
  return std::minmax(
      {first_tick + (to_unix_ms(now) - description.started_unix_ms()) * 1ms / kFrameDuration,
       (to_unix_ms(now) - claims.clock_origin_unix_ms()) * 1ms / kFrameDuration});
}

Result<UploadPlan> plan_upload(const api::Take& take, const pb::UploadClaims& claims,
                               const pb::UploadRequest& upload, const UploadContext& context) {
  const auto [now, sealed_unix_ms, reached_tick, max_overrun, is_recovered] = context;
  const pb::TakeDescription& description = take.description();
  if (description.segments().empty()) return make_undecided_error(take.take_id());
  const auto participant =
      std::ranges::find(description.participants(), claims.user_id(), &pb::Participant::user_id);
  const bool is_user_known =
      participant != description.participants().end() && !has_derived_description(take);
  // Without frames, a denial loses nothing.
  if (!is_user_known && !has_derived_description(take) &&
      (!is_recovered || upload.runs().empty())) {
    return make_upload_denial(
        fmt::format("the user did not sing in take {}, or was erased from it", take.take_id()));
  }
  const int64_t first_tick = description.segments(0).start_tick();
  const int64_t stop_tick = protocol::get_stop_tick(description);
  const auto [min_current_tick, max_estimated_tick] =
      estimate_current_ticks(description, claims, now);
  const int64_t max_current_tick = std::max(max_estimated_tick, reached_tick.value_or(INT64_MIN));
  if (take.state() == api::TAKE_STATE_FINISHED && upload.counted_ranges().empty() &&
      sealed_unix_ms < to_unix_ms(now - protocol::kUploadPeriod) &&
      min_current_tick > stop_tick + protocol::kUploadPeriod / kFrameDuration) {
    // Not a denial, because this clock can be wrong. The client gives up once its own agrees.
    return Error{ErrorCode::kNotFound,
                 fmt::format("take {} accepted uploads for {} days after its end", take.take_id(),
                             protocol::kUploadPeriod / 24h)};
  }
  if (!is_user_known) return make_undecided_error(take.take_id());
  const int64_t end_tick = max_current_tick + kMaxWallClockLag / kFrameDuration;
  const bool limits_overrun =
      description.song().frame_count() == 0 && description.stop_sequence() != 0;
  const int64_t overrun_end_tick =
      limits_overrun ? stop_tick + max_overrun / kFrameDuration : INT64_MAX;

  UploadPlan plan{.addition = {.take_id = {description.room_id(), description.number()}}};
  plan.addition.is_take_finished = take.revision() != 0;
  plan.addition.participant.set_member_id(participant->member_id());
  plan.addition.participant.set_user_id(participant->user_id());
  const protocol::CapturePermit permit(description, *participant, claims.instance_id());
  const api::Stem& stem = get_stem(take, participant->member_id());
  if (!upload.counted_ranges().empty() && take.state() != api::TAKE_STATE_FINISHED) {
    return Error{
        ErrorCode::kConflict,
        fmt::format("the missing frames of take {} can be counted only once it is finished",
                    take.take_id())};
  }
  if (!upload.counted_ranges().empty())
    plan.response.set_missing_frame_count(count_missing_frames(stem, upload.counted_ranges()));
  // An honest stem has one frame per tick at most, although each segment offers every later tick.
  const auto is_stem_full_at = [&](int64_t tick) {
    return stem.frame_count() >= tick - first_tick;
  };
  const bool is_only_run =
      std::ranges::count(participant->declarations(), claims.instance_id(),
                         &pb::CaptureDeclaration::instance_id) == participant->declarations_size();
  // Only from this tick on can a recovered description lack a capture window.
  const int64_t first_undecided_tick =
      is_recovered ? get_last_window_tick(*participant) : INT64_MAX;
  for (const pb::UploadRequest::Run& run : upload.runs()) {
    for (int index = 0; index < run.payloads_size(); ++index) {
      const Stamp stamp{run.segment(), run.first_frame_index() + index};
      std::optional<int64_t> tick = permit.find_capture_tick(stamp);
      if (!tick && may_be_in_lost_segment(take, stamp))
        tick = std::max(stop_tick, get_last_window_tick(*participant));
      const bool is_stored = has_frame(stem, stamp);
      // Outside this run's own windows, a stored frame can be another run's.
      if (is_stored && (is_only_run || (tick && permit.owns_tick(*tick)))) continue;
      const bool is_allowed = !is_stored && tick && permit.allows_tick(*tick) &&
                              permit.is_in_song(stamp) && *tick < overrun_end_tick;
      if (!is_allowed && !is_stored && tick && *tick >= first_undecided_tick &&
          permit.is_in_song(stamp)) {
        plan.has_undecided_frames = true;
      } else if (!is_allowed || is_stem_full_at(stop_tick + protocol::kMaxCapturedFrameIndex)) {
        protocol::append_position(*plan.response.mutable_refused_ranges(), stamp.segment,
                                  stamp.frame_index);
      } else if (*tick < end_tick && !is_stem_full_at(end_tick)) {
        plan.addition.frames.push_back({stamp, run.payloads(index)});
        plan.delay = std::max<Duration>(
            plan.delay,
            (*tick + 1 - protocol::kCaptureSkewTicks - max_current_tick) * kFrameDuration);
      } else {
        // Not a refusal, which is final, because this coordinator's clock may be wrong.
        return Error{ErrorCode::kConflict,
                     fmt::format("frame index {} of segment {} lies in the future",
                                 stamp.frame_index, stamp.segment)};
      }
    }
  }
  if (upload.has_declaration()) {
    const Status status = plan_declaration(*participant, claims, upload.declaration(), plan);
    if (!status) return status.error();
  }
  return plan;
}

}  // namespace cuckoo::coordinator
