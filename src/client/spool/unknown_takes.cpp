#include "client/spool/unknown_takes.h"

#include <algorithm>

namespace cuckoo::spool {

void UnknownTakes::exclude_known_takes(uint32_t take_number, WallTime now) {
  set_take_number(std::max(get_checkpoint().take_number(), take_number));
  write_checkpoint(now);
}

void UnknownTakes::add_missed_take(std::shared_ptr<SpooledTake> take) {
  take->set_observer(get_observer());
  missed_takes_.push_back(std::move(take));
}

void UnknownTakes::set_observer(FrameObserver* observer) {
  SpooledTake::set_observer(observer);
  for (const auto& take : missed_takes_) take->set_observer(observer);
}

pb::UploadRequest UnknownTakes::make_upload(size_t max_frame_count) const {
  if (has_frames()) return SpooledTake::make_upload(max_frame_count);
  pb::UploadRequest request;
  request.set_take_number(get_checkpoint().take_number());
  request.set_lists_undeclared_takes(true);
  // A run that goes on lists only up to an end_take_number.
  request.set_has_instance_ended(get_checkpoint().end_take_number() == 0);
  return request;
}

void UnknownTakes::finish_upload(const pb::UploadRequest& request,
                                 const pb::UploadResponse& response) {
  SpooledTake::finish_upload(request, response);
  if (request.lists_undeclared_takes()) finish_listing(response);
}

void UnknownTakes::abandon_upload(const pb::UploadRequest& request, std::string_view cause) {
  if (request.lists_undeclared_takes()) return exclude_all_takes();
  SpooledTake::abandon_upload(request, cause);
}

bool UnknownTakes::are_missed_takes_declared() const {
  return (is_finished() || is_awaiting_seat_loss_) &&
         std::ranges::all_of(missed_takes_, &SpooledTake::is_finished);
}

void UnknownTakes::finish_listing(const pb::UploadResponse& response) {
  const bool is_exhausted =
      response.undeclared_take_numbers().empty() && response.last_listed_take_number() == 0;
  const uint32_t end_number = get_checkpoint().end_take_number();
  is_awaiting_seat_loss_ = is_exhausted && end_number == 0 && response.has_seat();
  if (is_exhausted ? !is_awaiting_seat_loss_
                   : end_number != 0 && get_checkpoint().take_number() + 1 >= end_number)
    exclude_all_takes();
}

}  // namespace cuckoo::spool
