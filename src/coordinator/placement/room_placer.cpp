#include "coordinator/placement/room_placer.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "coordinator/index/room_index.h"
#include "protocol/room_state.h"
#include "store/client/placement_map.h"

namespace cuckoo::coordinator {
namespace {

using MixerPointer = std::shared_ptr<MixerMonitor::Mixer>;

/// An offer that is unanswered for this long stays open, but the next mixer gets one too.
constexpr Duration kOfferHedgeDelay = 150ms;
/// How often a search that the budget has denied a hedge asks again.
constexpr Duration kHedgeRetryInterval = 100ms;
constexpr Duration kOfferTimeout = 5s;
constexpr Duration kRecoveryTimeout = 2s;
/// Offers to mixers that look full, in case seats were freed since the last poll.
constexpr int kNewRoomOffersToFullMixers = 2;
/// A recovered room may use the failover reserve, which loads do not show.
constexpr int kRecoveryOffersToFullMixers = 16;
/// When all mixers start to refuse at once, a search would otherwise call every one.
constexpr size_t kMaxOfferCount = 24;
/// This many overloaded mixers show that the cluster is.
constexpr int kMaxOverloadedMixerCount = 3;

double get_utilization(const MixerMonitor::Mixer& mixer) {
  // The added seat orders empty mixers by capacity, and makes the result infinite for capacity 0.
  return (mixer.load->reserved_seats() + mixer.admitted_seats + mixer.offered_seats + 1.0) /
         mixer.load->seat_capacity();
}

/// Errs toward true: offered seats can be refused, and admitted ones can already be in the load.
bool has_free_seats(const MixerMonitor::Mixer& mixer, uint32_t seat_count) {
  return mixer.load->refusal_reason().empty() && seat_count < mixer.refused_seat_count &&
         mixer.load->reserved_seats() + seat_count <= mixer.load->seat_capacity();
}

/// Other coordinators are probably filling the mixer as fast, so its load is read again early.
void record_admission(MixerMonitor::Mixer& mixer, uint32_t seat_count) {
  constexpr double kMaxUnreportedFraction = 0.03;
  mixer.admitted_seats += seat_count;
  const auto trigger = mixer.poll_trigger.lock();
  if (trigger && mixer.load &&
      mixer.admitted_seats > kMaxUnreportedFraction * mixer.load->seat_capacity())
    trigger->resolve({});
}

uint64_t get_weight(const MixerMonitor::Mixer& mixer) {
  return uint64_t{mixer.load->seat_capacity()} + 1;
}

/// Draws in proportion to capacity. Uniform draws give one of N mixers at most 2/N of the rooms,
/// however large it is.
const MixerPointer& extract_candidate(std::vector<const MixerPointer*>& candidates,
                                      Random& random) {
  std::vector<uint64_t> weight_sums(candidates.size());
  std::transform_inclusive_scan(candidates.begin(), candidates.end(), weight_sums.begin(),
                                std::plus(),
                                [](const MixerPointer* mixer) { return get_weight(**mixer); });
  const auto drawn = std::ranges::upper_bound(weight_sums, random.draw_index(weight_sums.back()));
  const MixerPointer* mixer =
      std::exchange(candidates[drawn - weight_sums.begin()], candidates.back());
  candidates.pop_back();
  return *mixer;
}

/// Each mixer owns a range of room ids in proportion to its capacity. Placement groups are ranges
/// too, so a mixer writes to few stores while the ids stay uniform over the cluster. The ranges
/// follow the ring, so the rooms of which it is a standby have nearly the same stores. An id in a
/// group that the mixer cannot use moves to a random one that it can.
RoomId draw_room_id(const MixerMonitor& monitor, const MixerMonitor::Mixer& owner, Random& random) {
  uint64_t preceding_weight = 0;
  uint64_t total_weight = 0;
  for (const auto& [node_id, mixer] : monitor.get_mixers()) {
    if (!mixer->load) continue;
    total_weight += get_weight(*mixer);
    if (mixer->ring_index < owner.ring_index) preceding_weight += get_weight(*mixer);
  }
  const uint64_t ids_per_weight = UINT64_MAX / total_weight;
  const RoomId room_id =
      1 + preceding_weight * ids_per_weight + random.draw_index(get_weight(owner) * ids_per_weight);
  const store::GroupSet usable_groups =
      ~store::to_group_set(owner.load->unusable_groups().indexes());
  if (usable_groups[store::get_group_index(room_id)] || usable_groups.none()) return room_id;
  const auto group_indexes = store::to_group_indexes(usable_groups);
  const auto drawn_index = static_cast<int>(random.draw_index(group_indexes.size()));
  return store::get_first_room_id(group_indexes[drawn_index]) + 1 +
         random.draw_index(store::get_first_room_id(1) - 1);
}

}  // namespace

bool are_free_seats_needed(const MixerMonitor& monitor, uint32_t seat_count) {
  bool has_excess = false;
  int64_t capacity = 0;
  int64_t held_seats = 0;
  int64_t offered_seats = 0;
  for (const auto& [node_id, mixer] : monitor.get_mixers()) {
    if (!mixer->load) continue;
    has_excess |= mixer->load->reserved_seats() > mixer->load->seat_capacity();
    capacity += mixer->load->seat_capacity();
    held_seats += int64_t{mixer->load->reserved_seats()} + mixer->admitted_seats;
    offered_seats += mixer->offered_seats;
  }
  const auto recorded_seats = static_cast<int64_t>(monitor.get_recorded_seats());
  // Without any capacity, the mixers' own refusals name the cause.
  const bool has_lost_rooms = capacity > 0 && recorded_seats > held_seats + offered_seats;
  return (has_excess && capacity - held_seats < seat_count) ||
         (has_lost_rooms && capacity - recorded_seats - offered_seats < seat_count);
}

/// The offers of one room. The record's compare-and-swap lets at most one succeed.
class RoomPlacer::Search : public std::enable_shared_from_this<Search> {
 public:
  using SendOffer =
      std::function<Future<Result<pb::RoomState>>(const std::string& address, RoomId)>;

  Search(RoomPlacer& placer, RoomId room_id, uint32_t seat_count, bool is_new, SendOffer send_offer)
      : placer_(placer),
        environment_(placer.environment_),
        room_id_(room_id),
        seat_count_(seat_count),
        is_new_(is_new),
        send_offer_(std::move(send_offer)),
        full_mixer_offer_limit_(is_new ? kNewRoomOffersToFullMixers : kRecoveryOffersToFullMixers) {
  }

  Future<Result<pb::RoomState>> start_search(Time deadline, RoomClaims claims) {
    claims_ = std::move(claims);
    environment_.scheduler.schedule_at(deadline, [weak_search = weak_from_this()] {
      if (const auto search = weak_search.lock()) {
        search->finish_search(Error{ErrorCode::kNoCapacity, "no mixer admitted the room in time"});
      }
    });
    offer_room();
    return promise_.get_future();
  }

 private:
  MixerPointer choose_mixer(bool requires_free_seats) {
    std::vector<const MixerPointer*> candidates;
    for (const auto& [node_id, mixer] : placer_.monitor_.get_mixers()) {
      if (mixer->load && !mixer->is_silent &&
          (!requires_free_seats || has_free_seats(*mixer, seat_count_)) &&
          std::ranges::find(offered_mixers_, mixer) == offered_mixers_.end()) {
        candidates.push_back(&mixer);
      }
    }
    if (candidates.size() < 2) return candidates.empty() ? nullptr : *candidates[0];
    const MixerPointer& first = extract_candidate(candidates, environment_.random);
    const MixerPointer& second = extract_candidate(candidates, environment_.random);
    return get_utilization(*first) <= get_utilization(*second) ? first : second;
  }

  void offer_room() {
    if (is_finished_) return;
    MixerPointer mixer = choose_mixer(true);
    if (!mixer && full_mixer_offer_limit_-- > 0) mixer = choose_mixer(false);
    if (!mixer || offered_mixers_.size() == kMaxOfferCount ||
        overloaded_count_ >= kMaxOverloadedMixerCount) {
      if (pending_count_ == 0) finish_search(error_);
      return;
    }
    // The id stays the same once an offer may have created the room.
    if (is_new_ && refusal_count_ == offered_mixers_.size()) {
      room_id_ = draw_room_id(placer_.monitor_, *mixer, environment_.random);
    }
    offered_mixers_.push_back(mixer);
    mixer->offered_seats += seat_count_;
    ++pending_count_;
    // The delay grows, so that a slow etcd is not answered with many more writes.
    schedule_hedge(kOfferHedgeDelay * pending_count_);
    send_offer_(mixer->node.rpc_address(), room_id_)
        .then([search = shared_from_this(), mixer](Result<pb::RoomState> state) {
          search->handle_reply(*mixer, std::move(state));
        });
  }

  [[nodiscard]] Duration get_age() const { return environment_.scheduler.now() - start_time_; }

  void schedule_hedge(Duration delay) {
    environment_.scheduler.schedule_after(
        delay, [weak_search = weak_from_this(), offer_count = offered_mixers_.size()] {
          const auto search = weak_search.lock();
          if (search && search->offered_mixers_.size() == offer_count) search->hedge_offer();
        });
  }

  void hedge_offer() {
    if (is_finished_) return;
    const MixerMonitor::Mixer& mixer = *offered_mixers_.back();
    const bool is_unreachable = !mixer.load || mixer.is_silent;
    if (!is_unreachable && !placer_.hedge_budget_.try_consume(get_age()))
      return schedule_hedge(kHedgeRetryInterval);
    placer_.monitor_.request_poll(mixer.node.id());
    offer_room();
  }

  void handle_reply(MixerMonitor::Mixer& mixer, Result<pb::RoomState> state) {
    mixer.offered_seats -= seat_count_;
    if (state.has_error(ErrorCode::kConflict) && is_finished_ && !is_refused_) return;
    if (state.has_error(ErrorCode::kConflict)) {
      // Another offer succeeded, and its reply may never arrive; or the key is taken.
      read_room_record(environment_.key_value_store, room_id_)
          .then([search = shared_from_this()](const Result<VersionedRecord>& room) {
            if (room) return search->finish_search(room->record.state());
            search->finish_search(room.error());
            if (!room.has_error(ErrorCode::kNotFound)) search->discard_if_refused();
          });
      return;
    }
    --pending_count_;
    if (state) record_admission(mixer, seat_count_);
    if (state && !is_finished_) placer_.hedge_budget_.record_success(get_age());
    if (state || state.has_error(ErrorCode::kNotFound) ||
        state.has_error(ErrorCode::kInvalidArgument)) {
      return finish_search(std::move(state));
    }
    if (is_new_ && state.has_error(ErrorCode::kUnknownOutcome)) {
      // The offer can still create the room. The delay outlasts the search, and spares a slow etcd.
      environment_.scheduler.schedule_after(
          kOfferTimeout, [search = shared_from_this()] { search->discard_if_refused(); });
    }
    const bool is_overloaded = state.has_error(ErrorCode::kRateLimited);
    if (state.has_error(ErrorCode::kNoCapacity) || is_overloaded) ++refusal_count_;
    mixer.refused_seat_count = std::min(mixer.refused_seat_count, seat_count_);
    if (is_overloaded) {
      ++overloaded_count_;
      error_ = state.error();
    } else if (error_.code != ErrorCode::kNoCapacity && overloaded_count_ == 0) {
      error_ = {state.has_error(ErrorCode::kNoCapacity) ? ErrorCode::kNoCapacity
                                                        : ErrorCode::kUnavailable,
                fmt::format("no mixer admitted a room of {} seats ({}: {})", seat_count_,
                            mixer.node.id(), state.error().message)};
    }
    offer_room();
  }

  void discard_if_refused() {
    if (is_new_ && is_refused_ && !std::exchange(is_discarded_, true))
      placer_.discarder_.discard_room(room_id_, claims_);
  }

  void finish_search(Result<pb::RoomState> state) {
    if (state) discard_if_refused();
    if (std::exchange(is_finished_, true)) return;
    is_refused_ = !state;
    promise_.resolve(std::move(state));
  }

  RoomPlacer& placer_;
  Environment environment_;
  const Time start_time_ = environment_.scheduler.now();
  RoomId room_id_;
  uint32_t seat_count_;
  bool is_new_;
  SendOffer send_offer_;
  RoomClaims claims_;
  int full_mixer_offer_limit_;
  std::vector<MixerPointer> offered_mixers_;
  int pending_count_ = 0;
  int overloaded_count_ = 0;
  size_t refusal_count_ = 0;
  bool is_finished_ = false;
  bool is_refused_ = false;
  bool is_discarded_ = false;
  Error error_{ErrorCode::kUnavailable, "no mixer is reachable"};
  Promise<Result<pb::RoomState>> promise_;
};

Future<Result<pb::RoomState>> RoomPlacer::create_room(
    const std::shared_ptr<pb::CreateRoomRequest>& offer, Time deadline) {
  const uint32_t seat_count = protocol::get_seat_price(offer->settings());
  if (are_free_seats_needed(monitor_, seat_count)) {
    return make_ready_future<Result<pb::RoomState>>(
        Error{ErrorCode::kNoCapacity,
              fmt::format("the cluster has fewer than {} free seats", seat_count)});
  }
  const auto send_offer = [this, offer](const std::string& address, RoomId room_id) {
    offer->set_room_id(room_id);
    offer->set_coordinator_unix_ms(to_unix_ms(environment_.scheduler.get_wall_time()));
    if (offer->has_key_claim()) CreationKeys::set_claim_value(*offer);
    return environment_.transport.call<pb::RoomState>(address, *offer, kOfferTimeout);
  };
  return std::make_shared<Search>(*this, 0, seat_count, true, send_offer)
      ->start_search(
          deadline, {offer->id_lease_id(), offer->key_claim().key(), environment_.scheduler.now()});
}

Future<Result<pb::RoomState>> RoomPlacer::recover_room(const pb::RoomState& state,
                                                       RoomTimeEstimate estimate,
                                                       pb::RecoverRoomRequest request) {
  request.set_room_id(state.room_id());
  request.set_lost_epoch(state.placement().epoch());
  const auto send_offer = [this, request, estimate](const std::string& address, RoomId) mutable {
    if (estimate.room_time_ns != 0) {
      request.set_room_time_ns(estimate.room_time_ns +
                               (environment_.scheduler.now() - estimate.received_at).count());
    }
    request.set_coordinator_unix_ms(to_unix_ms(environment_.scheduler.get_wall_time()));
    return environment_.transport.call<pb::RoomState>(address, request, kOfferTimeout);
  };
  return std::make_shared<Search>(*this, state.room_id(),
                                  protocol::get_seat_price(state.settings()), false, send_offer)
      ->start_search(environment_.scheduler.now() + kRecoveryTimeout, {});
}

}  // namespace cuckoo::coordinator
