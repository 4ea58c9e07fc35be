#include "client/spool/frame_totals.h"

#include <fmt/core.h>

namespace cuckoo::spool {

void FrameTotals::record_loss(uint64_t frame_count, std::string_view cause) {
  abandoned_count += frame_count;
  loss_cause = cause;
  loss = Error{ErrorCode::kDataLoss,
               fmt::format("{} frames could not be saved: {}", abandoned_count, cause)};
}

void FrameTotals::record_possible_loss(std::string_view cause) {
  if (loss.has_error(ErrorCode::kDataLoss)) return;
  loss_cause = cause;
  loss = Error{ErrorCode::kUnknownOutcome,
               fmt::format("whether frames are lost is unknown: {}", cause)};
}

void FrameTotals::record_unknown_end(TakeId take_id) {
  record_possible_loss(
      fmt::format("take {}: the end of the capture is unknown after a reboot, damage or failed "
                  "writes, so the stem stays incomplete",
                  format_take_id(take_id)));
}

}  // namespace cuckoo::spool
