#include "mixer/admission/standby_selector.h"

#include <algorithm>
#include <cmath>

namespace cuckoo::mixer {
namespace {

bool has_node(const Endpoints& endpoints, const pb::MixerEndpoint& endpoint) {
  return std::ranges::count(endpoints, endpoint.node_id(), &pb::MixerEndpoint::node_id) > 0;
}

bool has_thread(const Endpoints& endpoints, const pb::MixerEndpoint& endpoint) {
  return std::ranges::count(endpoints, endpoint.id(), &pb::MixerEndpoint::id) > 0;
}

}  // namespace

void StandbySelector::scale_quotas(size_t thread_index, std::vector<Candidate>& candidates) const {
  if (planner_.get_free_seats(thread_index) >= 0) return;
  double total_seats = 0;
  for (const Candidate& candidate : candidates)
    total_seats += std::max(candidate.seats_below_limit, 0);
  if (total_seats == 0) return;
  for (Candidate& candidate : candidates) {
    const double share = std::max(candidate.seats_below_limit, 0) / total_seats;
    candidate.unused_quota =
        static_cast<int>(std::lround(share * planner_.get_thread_seats(thread_index))) -
        planner_.get_first_standby_seats(*candidate.thread);
  }
}

std::vector<StandbySelector::Candidate> StandbySelector::list_trusted_candidates(
    const StandbyRequest& request) const {
  std::vector<Candidate> candidates = planner_.list_candidates(request.thread_index);
  scale_quotas(request.thread_index, candidates);
  std::erase_if(candidates, [&](const Candidate& candidate) {
    const pb::MixerEndpoint& endpoint = candidate.thread->endpoint();
    return has_thread(request.suspect, endpoint) ||
           (candidate.free_standby_seats < request.seat_count &&
            !has_thread(request.healthy, endpoint));
  });
  return candidates;
}

Endpoints StandbySelector::choose_standbys(const StandbyRequest& request) {
  const std::vector<Candidate> candidates = list_trusted_candidates(request);
  if (candidates.empty() || request.keeps_first_standby)
    return complete_standbys(request, candidates, nullptr);
  const Candidate& least_loaded =
      *std::ranges::max_element(candidates, {}, &Candidate::unused_quota);
  if (request.healthy.empty()) return complete_standbys(request, candidates, &least_loaded);
  // The first of them with quota for the whole room ranks first, or else the one with the most.
  const Candidate* first = nullptr;
  for (const pb::MixerEndpoint* standby : request.healthy) {
    for (const Candidate& candidate : candidates) {
      const int best_quota = first != nullptr ? first->unused_quota : 0;
      if (candidate.thread->endpoint().id() == standby->id() && best_quota < request.seat_count &&
          candidate.unused_quota > best_quota)
        first = &candidate;
    }
  }
  if (first != nullptr) return complete_standbys(request, candidates, first);
  // A new standby ranks second until clients have had time to open sessions with it.
  std::vector<Candidate> new_standbys = candidates;
  std::erase_if(new_standbys, [&](const Candidate& candidate) {
    return candidate.unused_quota < request.seat_count ||
           has_node(request.healthy, candidate.thread->endpoint());
  });
  if (new_standbys.empty()) return complete_standbys(request, candidates, nullptr);
  return {request.healthy.front(),
          &new_standbys[random_.draw_index(new_standbys.size())].thread->endpoint()};
}

std::optional<Endpoints> StandbySelector::choose_drain_standbys(const StandbyRequest& request) {
  const std::vector<Candidate> candidates = list_trusted_candidates(request);
  if (candidates.empty()) return complete_standbys(request, candidates, nullptr);
  // Each draining peer may be sending as many seats to the same thread.
  const int sender_count = 1 + peers_.count_draining_peers();
  std::vector<Candidate> targets = candidates;
  // The last room can pass a limit by less than its size, so that unequal rooms fill the reserve.
  std::erase_if(targets, [&](const Candidate& target) {
    return target.thread->has_seats_below_limit() &&
           target.seats_below_limit <= sender_count * planner_.count_outgoing_seats(*target.thread);
  });
  if (targets.empty()) return std::nullopt;
  const auto get_preference = [&](const Candidate& target) {
    return std::pair(request.keeps_first_standby &&
                         target.thread->endpoint().id() == request.healthy.front()->id(),
                     target.thread->free_seats() - planner_.count_outgoing_seats(*target.thread));
  };
  return complete_standbys(request, candidates,
                           &*std::ranges::max_element(targets, {}, get_preference));
}

Endpoints StandbySelector::complete_standbys(const StandbyRequest& request,
                                             std::vector<Candidate> candidates,
                                             const Candidate* first) {
  constexpr size_t kStandbyCount = 2;
  Endpoints standbys;
  const auto add_standby = [&](const pb::MixerEndpoint* endpoint) {
    if (standbys.size() < kStandbyCount && !has_node(standbys, *endpoint))
      standbys.push_back(endpoint);
  };
  if (first != nullptr) add_standby(&first->thread->endpoint());
  std::ranges::for_each(request.healthy, add_standby);
  // If all standbys look lost, this mixer may be the one that is cut off. Clients keep one they
  // know.
  if (request.healthy.empty()) std::ranges::for_each(request.suspect, add_standby);
  if (standbys.size() == 1) {
    const auto first_peer = peers_.get_peers().find(standbys.front()->node_id());
    std::shuffle(candidates.begin(), candidates.end(), random_);
    std::ranges::partition(candidates, [&](const Candidate& candidate) {
      return first_peer == peers_.get_peers().end() || candidate.rack != first_peer->second.rack;
    });
    for (const Candidate& candidate : candidates) add_standby(&candidate.thread->endpoint());
  }
  std::ranges::for_each(request.suspect, add_standby);
  return standbys;
}

void StandbySelector::replace_full_standby(StandbyRequest& request) const {
  const pb::PeerStatus::Thread* full = nullptr;
  const pb::PeerStatus::Thread* replacement = nullptr;
  for (const Candidate& candidate : list_trusted_candidates(request)) {
    const pb::PeerStatus::Thread& thread = *candidate.thread;
    if (!thread.has_seats_below_limit()) continue;
    if (has_thread(request.healthy, thread.endpoint()) && thread.seats_below_limit() <= 0)
      full = &thread;
    if (!has_node(request.healthy, thread.endpoint()) &&
        candidate.seats_below_limit >
            (replacement != nullptr ? replacement->seats_below_limit() : 0))
      replacement = &thread;
  }
  if (full == nullptr || replacement == nullptr) return;
  // Members keep a standby that they know.
  if (request.healthy.size() > 1)
    request.healthy.erase(
        std::ranges::find(request.healthy, full->endpoint().id(), &pb::MixerEndpoint::id));
  request.healthy.push_back(&replacement->endpoint());
}

}  // namespace cuckoo::mixer
