#pragma once

#include "mixer/admission/capacity_planner.h"

namespace cuckoo::mixer {

/// These point into a room's record or a peer's status, so they must not outlive a suspension.
using Endpoints = std::vector<const pb::MixerEndpoint*>;

struct StandbyRequest {
  size_t thread_index = 0;
  int seat_count = 0;
  /// Present standbys that work, by rank.
  Endpoints healthy;
  /// Mixers to use only if no other is available.
  Endpoints suspect;
  /// The first of `healthy` stays first, whatever its quota.
  bool keeps_first_standby = false;
};

/// Chooses a room's standbys among the peer threads that a CapacityPlanner lists.
class StandbySelector {
 public:
  StandbySelector(const CapacityPlanner& planner, const PeerSet& peers, Random& random)
      : planner_(planner), peers_(peers), random_(random) {}

  /// Returns up to two standbys. The room's own reservation must not be counted at the time.
  Endpoints choose_standbys(const StandbyRequest& request);
  /// The same, with a first standby that has free seats to take the room over permanently.
  /// Returns nothing if every peer that answers is at its seat limit.
  std::optional<Endpoints> choose_drain_standbys(const StandbyRequest& request);
  /// Replaces one of `request.healthy` that is at its seat limit by a peer that could take the
  /// room.
  void replace_full_standby(StandbyRequest& request) const;

 private:
  using Candidate = CapacityPlanner::Candidate;

  /// The quotas cover only a thread's capacity. If it holds more, this replaces them by shares of
  /// all its seats, in proportion to the seats that each candidate has below its limit.
  void scale_quotas(size_t thread_index, std::vector<Candidate>& candidates) const;
  [[nodiscard]] std::vector<Candidate> list_trusted_candidates(const StandbyRequest& request) const;
  Endpoints complete_standbys(const StandbyRequest& request, std::vector<Candidate> candidates,
                              const Candidate* first);

  const CapacityPlanner& planner_;
  const PeerSet& peers_;
  Random& random_;
};

}  // namespace cuckoo::mixer
