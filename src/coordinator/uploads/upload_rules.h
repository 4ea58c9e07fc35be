#pragma once

#include "base/time.h"
#include "protocol/api/api.pb.h"
#include "protocol/capture.h"
#include "store/client/store_client.h"

namespace cuckoo::coordinator {

struct UploadPlan {
  /// What the take lacks and the uploader may add. The frames point into the request.
  store::TakeAddition addition;
  pb::UploadResponse response;
  /// Until the tick of the newest frame comes. A mute or removal can precede it, so a plan with a
  /// delay must be made again afterwards.
  Duration delay{};
  /// Some frames are neither added nor refused, so the upload must fail after the addition.
  bool has_undecided_frames = false;
  /// The plan rests on the room's record, whose newest events can still get other ticks.
  bool uses_room_record = false;
};

/// True if the take was finished without its room's record. Its description can lack the last
/// joins, unmutes and segments.
inline bool has_partial_description(const api::Take& take) {
  return take.state() == api::TAKE_STATE_FINISHED && !take.description().is_sealing();
}

Error make_undecided_error(std::string_view take_id);

/// True if the stores derived the description from the frames, so that it has no capture windows.
inline bool has_derived_description(const api::Take& take) {
  return !take.description().has_song();
}

/// Gives `take` the capture windows that its room has changed since the seal. Returns true if the
/// record has any.
bool apply_unsettled_captures(const pb::RoomRecord& record, api::Take& take);

/// True if `upload` has a frame from after the stop and after the last known change of the user's
/// capture windows. Only the room's record shows whether the user was muted or removed by then.
bool has_unsettled_frame(const api::Take& take, const pb::UploadClaims& claims,
                         const pb::UploadRequest& upload);

/// Returns the room's age by the mixer's wall clock and by a coordinator's, the lower one first.
/// Both may have been wrong. Requires a segment in `description`.
std::pair<int64_t, int64_t> estimate_current_ticks(const pb::TakeDescription& description,
                                                   const pb::UploadClaims& claims, WallTime now);

struct UploadContext {
  WallTime now;
  /// The upload period lasts at least from this time.
  int64_t sealed_unix_ms = 0;
  /// The room clock has passed it, whatever the wall clocks say.
  std::optional<int64_t> reached_tick;
  /// In a song without a length, frames that were captured this long after the stop are refused.
  Duration max_overrun = protocol::kUploadPeriod;
  /// No mixer has sealed the description, so what it does not permit is not known to be forbidden.
  bool is_recovered = false;
};

/// Decides what `upload` adds to `take`. Fails with kPermissionDenied if it never can add anything,
/// with kNotFound after the upload period, with kConflict if it has a frame whose tick has not come
/// yet, and with kUnavailable if a recovered description lacks the user.
Result<UploadPlan> plan_upload(const api::Take& take, const pb::UploadClaims& claims,
                               const pb::UploadRequest& upload, const UploadContext& context);

}  // namespace cuckoo::coordinator
