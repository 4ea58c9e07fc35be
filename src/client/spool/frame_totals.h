#pragma once

#include "base/ids.h"
#include "base/result.h"

namespace cuckoo::spool {

/// Over all takes of a spool, recovered ones included.
struct FrameTotals {
  uint64_t saved_count = 0;
  uint64_t abandoned_count = 0;
  /// kDataLoss once a frame has been given up. Otherwise kUnknownOutcome if frames may be lost.
  Status loss;
  /// The part of the message of `loss` that names its newest cause.
  std::string loss_cause;
  /// False if only earlier runs of the app lost frames.
  bool has_own_loss = false;

  void record_loss(uint64_t frame_count, std::string_view cause);
  void record_possible_loss(std::string_view cause);
  void record_unknown_end(TakeId take_id);
};

}  // namespace cuckoo::spool
