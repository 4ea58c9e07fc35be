#include "mixer/admission/capacity_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/frame.h"

namespace cuckoo::mixer {
namespace {

/// `load_share` is this mixer's.
int get_standby_quota(const pb::PeerStatus::Thread& thread, double load_share) {
  return static_cast<int>(std::lround(thread.seat_capacity() * load_share));
}

}  // namespace

CapacityPlanner::CapacityPlanner(const PeerSet& peers, size_t thread_count, int thread_seat_limit)
    : peers_(peers),
      thread_seat_limit_(thread_seat_limit),
      measured_seat_limits_(thread_count, thread_seat_limit),
      thread_seats_(thread_count),
      moving_seats_(thread_count),
      is_rebalancing_(thread_count) {}

int CapacityPlanner::compute_thread_capacity(pb::MixerLoss loss) const {
  return static_cast<int>(
      std::lround(thread_seat_limit_ / (1 + peers_.get_reserve().compute_reserve_share(loss))));
}

int CapacityPlanner::get_thread_capacity() const {
  return compute_thread_capacity(peers_.get_reserve().get_reserved_loss());
}

int CapacityPlanner::compute_measured_capacity(size_t thread_index) const {
  if (measured_seat_limits_[thread_index] == thread_seat_limit_) return get_thread_capacity();
  // A capacity of 0 means that no standby answers.
  return std::max(get_thread_capacity() * measured_seat_limits_[thread_index] / thread_seat_limit_,
                  1);
}

pb::MixerLoss CapacityPlanner::find_covered_loss() const {
  for (const pb::MixerLoss loss :
       {pb::MIXER_LOSS_RACK, pb::MIXER_LOSS_TWO_MIXERS, pb::MIXER_LOSS_ONE_MIXER}) {
    if (loss <= peers_.get_reserve().get_reserved_loss() &&
        peers_.get_reserve().can_cover_loss(loss) &&
        std::ranges::max(thread_seats_) <= compute_thread_capacity(loss))
      return loss;
  }
  return pb::MIXER_LOSS_NONE;
}

int CapacityPlanner::get_reserved_seats() const {
  return std::reduce(thread_seats_.begin(), thread_seats_.end());
}

int CapacityPlanner::get_seat_capacity() const {
  int own_capacity = 0;
  for (size_t index = 0; index < thread_seats_.size(); ++index)
    own_capacity += compute_measured_capacity(index);
  if (tunnel_seats_ > 0) {
    own_capacity -= tunnel_seats_;
    // One thread relays all tunnels, and keeps the same reserve as a mix thread.
    if (tunnel_seats_ >= get_thread_capacity())
      own_capacity = std::min(own_capacity, get_reserved_seats());
    // A capacity of 0 means that no standby answers.
    own_capacity = std::max(own_capacity, 1);
  }
  const double load_share = peers_.get_reserve().compute_load_share();
  int granted_quota = 0;
  for (const auto& [node_id, peer] : peers_.get_peers()) {
    if (!peer.status || peer.status->is_draining()) continue;
    for (const auto& thread : peer.status->threads())
      granted_quota += get_standby_quota(thread, load_share);
  }
  return peers_.is_only_mixer() ? own_capacity : std::min(own_capacity, granted_quota);
}

std::vector<CapacityPlanner::Candidate> CapacityPlanner::list_candidates(
    size_t thread_index) const {
  const double load_share = peers_.get_reserve().compute_load_share();
  std::vector<Candidate> candidates;
  candidates.reserve(peers_.get_peers().size());
  const bool has_peer_with_stores = std::ranges::any_of(peers_.get_peers(), [](const auto& entry) {
    return entry.second.status && !entry.second.status->lacks_stores();
  });
  for (const auto& [node_id, peer] : peers_.get_peers()) {
    if (!peer.status || peer.status->is_draining() || peer.status->threads().empty()) continue;
    // Threads pair up by index, so that heartbeats per thread do not grow with the thread count.
    const size_t peer_thread_count = peer.status->threads_size();
    const size_t stride = std::min(thread_seats_.size(), peer_thread_count);
    for (size_t index = thread_index % stride; index < peer_thread_count; index += stride) {
      const auto& thread = peer.status->threads(static_cast<int>(index));
      candidates.push_back(
          {&thread, peer.rack,
           get_standby_quota(thread, load_share) - get_first_standby_seats(thread)});
      candidates.back().seats_below_limit = has_peer_with_stores && peer.status->lacks_stores()
                                                ? std::min(thread.seats_below_limit(), 0)
                                                : thread.seats_below_limit();
      if (thread.has_free_standby_seats()) {
        candidates.back().free_standby_seats =
            thread.free_standby_seats() -
            new_standby_seats_.count_seats(thread.endpoint().id(), peers_.get_poll_round());
      }
    }
  }
  return candidates;
}

int CapacityPlanner::get_first_standby_seats(const pb::PeerStatus::Thread& thread) const {
  const auto entry = first_standby_seats_.find(thread.endpoint().id());
  return entry == first_standby_seats_.end() ? 0 : entry->second;
}

int CapacityPlanner::sum_peer_free_seats() const {
  int free_seats = 0;
  for (const auto& [node_id, peer] : peers_.get_peers()) {
    if (!peer.status) continue;
    for (const auto& thread : peer.status->threads()) free_seats += thread.free_seats();
  }
  return free_seats;
}

int CapacityPlanner::count_orphaned_seats(size_t thread_index) const {
  int seat_count = 0;
  for (auto entry = standby_rooms_.lower_bound({thread_index, 0});
       entry != standby_rooms_.end() && entry->first.first == thread_index; ++entry) {
    const pb::MixerEndpoint& primary = entry->second.primary;
    const auto peer = peers_.get_peers().find(primary.node_id());
    const bool is_peer = peer != peers_.get_peers().end();
    // A draining mixer chooses the targets of its rooms by their free seats.
    if (is_peer && peer->second.status && peer->second.status->is_draining()) continue;
    if ((is_peer && peer->second.is_lost) || peers_.has_left(primary))
      seat_count += entry->second.seat_count;
  }
  return seat_count;
}

std::optional<size_t> CapacityPlanner::choose_thread(int seat_count) const {
  if (get_reserved_seats() + seat_count > get_seat_capacity() + std::min(sum_peer_free_seats(), 0))
    return std::nullopt;
  std::optional<size_t> best_index;
  for (size_t index = 0; index < thread_seats_.size(); ++index) {
    if (get_free_seats(index) < seat_count ||
        (best_index && thread_seats_[index] >= thread_seats_[*best_index]) ||
        get_free_seats(index) - count_orphaned_seats(index) < seat_count)
      continue;
    if (thread_seats_[index] + seat_count > compute_measured_capacity(index)) continue;
    // The last room can pass a quota by less than its size; the seat limit's slack covers that.
    const auto has_quota = [=](const Candidate& candidate) {
      return candidate.unused_quota > 0 && candidate.free_standby_seats >= seat_count;
    };
    if (peers_.is_only_mixer() || std::ranges::any_of(list_candidates(index), has_quota))
      best_index = index;
  }
  return best_index;
}

size_t CapacityPlanner::find_least_loaded_thread() const {
  return std::ranges::min_element(thread_seats_) - thread_seats_.begin();
}

std::optional<size_t> CapacityPlanner::choose_recovery_thread(int seat_count) const {
  const size_t index = find_least_loaded_thread();
  return has_reserve(index, seat_count) ? std::optional(index) : std::nullopt;
}

int CapacityPlanner::count_outgoing_seats(const pb::PeerStatus::Thread& thread) const {
  const auto pending = drain_target_seats_.find(thread.endpoint().id());
  return (pending == drain_target_seats_.end() ? 0 : pending->second) +
         handed_over_seats_.count_seats(thread.endpoint().id(), peers_.get_poll_round());
}

bool CapacityPlanner::has_peer_reserve(size_t thread_index, int seat_count) const {
  return std::ranges::any_of(list_candidates(thread_index), [&](const Candidate& peer) {
    return peer.seats_below_limit - count_outgoing_seats(*peer.thread) >= seat_count;
  });
}

void CapacityPlanner::record_new_standby(const pb::MixerEndpoint& standby, int seat_count) {
  new_standby_seats_.add_seats(standby.id(), seat_count, peers_.get_poll_round());
}

bool CapacityPlanner::needs_urgent_move(size_t thread_index, int seat_count) const {
  return count_seats_below_limit(thread_index) + moving_seats_[thread_index] < 0 &&
         has_peer_reserve(thread_index, seat_count);
}

bool CapacityPlanner::try_start_move(size_t thread_index, int seat_count) {
  // Other mixers may be moving rooms to the same peer.
  constexpr int kFreeSeatsPerMovingSeat = 8;
  // Unequal seat limits, room sizes and concurrent moves leave smaller differences in free seats.
  const int min_imbalance = thread_seat_limit_ / 8;
  const int free_seats = get_free_seats(thread_index);
  const int moving_seats = moving_seats_[thread_index];
  if (free_seats + moving_seats >= 0) return false;
  int peer_free_seats = 0;
  for (const Candidate& candidate : list_candidates(thread_index))
    peer_free_seats = std::max(peer_free_seats, candidate.thread->free_seats());
  if (peer_free_seats < seat_count + kFreeSeatsPerMovingSeat * moving_seats) return false;
  if (peer_free_seats - free_seats >= min_imbalance) is_rebalancing_[thread_index] = true;
  return is_rebalancing_[thread_index];
}

void CapacityPlanner::replace_reservation(Reservation& reservation,
                                          const Reservation& replacement) {
  const auto add_seats = [this](const Reservation& entry, int seat_count) {
    if (seat_count == 0) return;
    thread_seats_[entry.thread_index] += seat_count;
    if (entry.is_moving) moving_seats_[entry.thread_index] += seat_count;
    first_standby_seats_[entry.first_standby_id] += seat_count;
    if (first_standby_seats_[entry.first_standby_id] == 0)
      first_standby_seats_.erase(entry.first_standby_id);
    drain_target_seats_[entry.drain_target_id] += seat_count;
    if (drain_target_seats_[entry.drain_target_id] == 0)
      drain_target_seats_.erase(entry.drain_target_id);
  };
  if (reservation.drain_target_id != 0 && replacement.seat_count == 0) {
    handed_over_seats_.add_seats(reservation.drain_target_id, reservation.seat_count,
                                 peers_.get_poll_round());
  }
  add_seats(replacement, replacement.seat_count);
  add_seats(reservation, -reservation.seat_count);
  if (is_rebalancing_[reservation.thread_index] && get_free_seats(reservation.thread_index) >= 0)
    is_rebalancing_[reservation.thread_index] = false;
  reservation = replacement;
}

void CapacityPlanner::replace_standby_reservation(StandbyReservation& reservation,
                                                  size_t thread_index, int seat_count,
                                                  const pb::MixerEndpoint* primary) {
  const StandbyReservation previous = std::exchange(reservation, {});
  if (primary != nullptr) {
    reservation = {thread_index, seat_count, primary->id()};
    StandbyRooms& rooms = standby_rooms_[{thread_index, primary->id()}];
    if (rooms.seat_count == 0) rooms.primary = *primary;
    rooms.seat_count += seat_count;
  }
  if (previous.seat_count == 0) return;
  const auto rooms = standby_rooms_.find({previous.thread_index, previous.primary_id});
  rooms->second.seat_count -= previous.seat_count;
  if (rooms->second.seat_count == 0) standby_rooms_.erase(rooms);
}

}  // namespace cuckoo::mixer
