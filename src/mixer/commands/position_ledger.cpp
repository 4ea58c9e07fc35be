#include "mixer/commands/position_ledger.h"

namespace cuckoo::mixer {

Result<pb::Empty> PositionLedger::handle_consent_request(const pb::ConsentRequest& request,
                                                         protocol::Epoch epoch, uint32_t sequence) {
  if (request.is_withdrawal()) {
    if (consented_revision_ == request.revision()) --consented_revision_;
    return pb::Empty();
  }
  const bool is_vetoed = request.revision() != 0 && request.revision() <= vetoed_revision_;
  if (request.epoch() < epoch || (is_vetoed && !request.is_veto()))
    return Error{ErrorCode::kConflict, "the room has a newer primary"};
  if (!request.is_veto()) {
    consented_revision_ = std::max(consented_revision_, request.revision());
  } else if (has_consented(request.revision()) || sequence >= request.sequence()) {
    return Error{ErrorCode::kPermissionDenied, "this standby has consented to that revision"};
  } else {
    vetoed_revision_ = std::max(vetoed_revision_, request.revision());
  }
  return pb::Empty();
}

void PositionLedger::record_resignation(WrittenEvents events) {
  if (std::tie(events.epoch, events.tick) >= std::tie(resignation_.epoch, resignation_.tick))
    resignation_ = events;
}

}  // namespace cuckoo::mixer
