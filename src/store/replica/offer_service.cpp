#include "store/replica/offer_service.h"

namespace cuckoo::store {
namespace {

/// An offer that is repeated within this time is confirmed without another verification.
constexpr Duration kOfferVerificationLifetime = 10min;

}  // namespace

OfferService::OfferService(Replica& replica, Repairer& repairer)
    : replica_(replica), repairer_(repairer) {
  replica.add_handler(*this, &OfferService::accept_offer);
}

Future<Result<pb::Empty>> OfferService::accept_offer(pb::OfferTakeRequest request) {
  const TakeId take_id = to_take_id(request.take());
  // A long copy or verification outlasts the call. It runs on, and a later offer finds its result.
  if (repairer_.is_take_locked(take_id)) {
    co_return Error{ErrorCode::kRateLimited, "the take is being copied"};
  }
  const Scheduler& scheduler = replica_.environment.scheduler;
  while (!verification_times_.empty() &&
         scheduler.now() - verification_times_.front().first > kOfferVerificationLifetime) {
    verified_offers_.erase(verification_times_.front().second);
    verification_times_.pop_front();
  }
  const uint64_t incarnation = replica_.disk.get_incarnation();
  const std::string offer = std::to_string(incarnation) + request.SerializeAsString();
  Status status = replica_.check_epoch(take_id.room_id, request.group_epoch());
  if (status) status = co_await repairer_.pull_take(take_id, request.source_address());
  bool needs_repair = !verified_offers_.contains(offer);
  const auto read_mark = [&](DiskReader& reader) {
    needs_repair |= is_incomplete(reader, take_id);
  };
  if (status) status = co_await replica_.run_read(read_mark);
  const std::optional<std::string> source = request.source_address();
  if (status && needs_repair) status = co_await repairer_.repair_take(take_id, source);
  if (status)
    status = replica_.check_unchanged(incarnation, take_id.room_id, request.group_epoch());
  if (status && verified_offers_.insert(offer).second)
    verification_times_.emplace_back(scheduler.now(), offer);
  co_return make_response<pb::Empty>(status);
}

}  // namespace cuckoo::store
