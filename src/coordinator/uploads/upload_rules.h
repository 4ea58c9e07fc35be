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
};

/// True if the stores derived the description from the frames, so that it has no capture windows.
inline bool has_derived_description(const api::Take& take) {
  return !take.description().has_song();
}

/// Gives `take` the capture windows that its room has changed since the seal.
void apply_unsettled_captures(const pb::RoomRecord& record, api::Take& take);

/// True if `upload` has a frame from after the stop and after the last known change of the user's
/// capture windows. Only the room's record shows whether the user was muted or removed by then.
bool has_unsettled_frame(const api::Take& take, const pb::UploadClaims& claims,
                         const pb::UploadRequest& upload);

/// Returns the room's age by the mixer's wall clock and by a coordinator's, the lower one first.
/// Both may have been wrong. Requires a segment in `description`.
std::pair<int64_t, int64_t> estimate_current_ticks(const pb::TakeDescription& description,
                                                   const pb::UploadClaims& claims, WallTime now);

/// Decides what `upload` adds to `take`. Fails with kPermissionDenied if it never can add anything,
/// with kNotFound after the upload period, and with kConflict if it has a frame whose tick has not
/// come yet, or if has_derived_description(). The upload period lasts at least from
/// `sealed_unix_ms`. The room clock has passed `reached_tick`, whatever the wall clocks say. In a
/// song without a length, frames that were captured `max_overrun` or more after the stop are
/// refused.
Result<UploadPlan> plan_upload(const api::Take& take, const pb::UploadClaims& claims,
                               const pb::UploadRequest& upload, WallTime now,
                               int64_t sealed_unix_ms = 0, std::optional<int64_t> reached_tick = {},
                               Duration max_overrun = protocol::kUploadPeriod);

}  // namespace cuckoo::coordinator
