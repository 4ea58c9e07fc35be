#include "client/session/path_selector.h"

#include <algorithm>

namespace cuckoo::session {
namespace {

/// Between the starts of two candidates, and between the probes of one.
constexpr Duration kAttemptDelay = 250ms;
/// Applies once the mixer has been unreachable for kLongFailure.
constexpr Duration kSlowProbeInterval = 1s;
constexpr Duration kLongFailure = 10s;
/// Each round has new sockets, so that no probe waits for TCP's backoff.
constexpr Duration kRecoveryRoundLength = 3s;
constexpr Duration kReturnRoundLength = 2s;
/// When an outage of the whole link ends, the path in use is answered within this time of a probe.
constexpr Duration kSwitchDelay = 300ms;
constexpr Duration kDistrustedSwitchDelay = 1200ms;
/// Beyond the round trip of its probe, the time in which a return to UDP must be confirmed.
constexpr Duration kTrialMargin = 100ms;
/// A transport that fails this soon after it was chosen is distrusted, for twice as long each time.
constexpr Duration kProbationPeriod = 10s;
constexpr Duration kMinDistrustPeriod = 15s;
constexpr Duration kMaxDistrustPeriod = 5min;

std::vector<SocketAddress> parse_addresses(
    const google::protobuf::RepeatedPtrField<std::string>& texts) {
  std::vector<SocketAddress> addresses;
  for (const std::string& text : texts) {
    if (const auto address = parse_socket_address(text)) addresses.push_back(*address);
  }
  return addresses;
}

}  // namespace

PathSelector::PathSelector(const pb::MixerEndpoint& endpoint, bool prefers_ipv6)
    : last_socket_id_(uint64_t{endpoint.id()} << 32) {
  const std::vector<SocketAddress> addresses = parse_addresses(endpoint.media_addresses());
  if (addresses.empty()) return;
  for (const SocketAddress& address : addresses) candidates_.push_back({{address}});
  for (const SocketAddress& tunnel : parse_addresses(endpoint.tunnel_addresses()))
    candidates_.push_back({{addresses.front(), tunnel}});
  std::ranges::stable_sort(candidates_, {}, [=](const Candidate& candidate) {
    return std::pair(candidate.path.tunnel.has_value(), candidate.path.is_ipv4() == prefers_ipv6);
  });
  path_ = candidates_.front().path;
}

void PathSelector::record_probe_answer(Time now, uint64_t socket_id) {
  for (Candidate& candidate : candidates_) {
    if (candidate.path.socket_id == socket_id && !candidate.answer_time)
      candidate.answer_time = now;
  }
}

bool PathSelector::poll(Time now, Duration timeout,
                        const std::function<void(const Path&)>& send_probe) {
  if (trial_ && now >= trial_->deadline) {
    distrust_transport(now);
    Candidate& tunnel = candidates_[trial_->tunnel_index];
    tunnel.path = trial_->tunnel_path;
    switch_path(now, tunnel);
    return true;
  }
  const bool has_failed = now - timeout >= unanswered_since_;
  if (!has_failed && !path_.tunnel) {
    round_ = Round::kNone;
    return false;
  }
  const Round round = has_failed ? Round::kRecovery : Round::kReturnToUdp;
  if (round != round_) start_round(now, round);
  if (Candidate* candidate = choose_candidate(now)) {
    const Duration round_trip = *candidate->answer_time - candidate->last_probe_time;
    const Trial trial{path_, candidate_index_, now + round_trip + kTrialMargin};
    switch_path(now, *candidate);
    if (round == Round::kReturnToUdp) trial_ = trial;
    return true;
  }
  const bool has_answer = std::ranges::any_of(
      candidates_, [](const Candidate& candidate) { return candidate.answer_time.has_value(); });
  if (now >= round_end_ && !has_answer) start_round(now, round);
  for (Candidate& candidate : candidates_) {
    if (now < candidate.next_probe_time || candidate.answer_time) continue;
    const bool is_urgent = now - kLongFailure < unanswered_since_;
    candidate.next_probe_time =
        has_failed ? now + (is_urgent ? kAttemptDelay : kSlowProbeInterval) : Time::max();
    candidate.last_probe_time = now;
    send_probe(candidate.path);
  }
  return false;
}

void PathSelector::distrust_transport(Time now) {
  for (Candidate& candidate : candidates_) {
    if (candidate.path.tunnel.has_value() != path_.tunnel.has_value()) continue;
    candidate.distrust_period =
        std::clamp(2 * candidate.distrust_period, kMinDistrustPeriod, kMaxDistrustPeriod);
    candidate.distrusted_until = now + candidate.distrust_period;
  }
}

void PathSelector::start_round(Time now, Round round) {
  const Candidate& current = candidates_[candidate_index_];
  if (round == Round::kRecovery && round_ != round &&
      unanswered_since_ - kProbationPeriod < switch_time_)
    distrust_transport(now);
  round_ = round;
  round_end_ = now + (round == Round::kRecovery ? kRecoveryRoundLength : kReturnRoundLength);
  std::vector<Candidate*> order;
  for (Candidate& candidate : candidates_) {
    candidate.path.socket_id = ++last_socket_id_;
    candidate.answer_time.reset();
    candidate.next_probe_time = Time::max();
    if (round == Round::kRecovery || (!candidate.path.tunnel && now >= candidate.distrusted_until))
      order.push_back(&candidate);
  }
  std::ranges::stable_sort(order, {}, [&](const Candidate* candidate) {
    return std::tuple(now < candidate->distrusted_until, candidate->path.tunnel.has_value(),
                      candidate == &current);
  });
  for (int index = 0; index < std::ssize(order); ++index)
    order[index]->next_probe_time = now + index * kAttemptDelay;
}

PathSelector::Candidate* PathSelector::choose_candidate(Time now) {
  for (Candidate& candidate : candidates_) {
    Duration delay = now < candidate.distrusted_until ? kDistrustedSwitchDelay : kSwitchDelay;
    if (round_ == Round::kReturnToUdp) delay = {};
    if (candidate.answer_time && now - *candidate.answer_time >= delay) return &candidate;
  }
  return nullptr;
}

void PathSelector::switch_path(Time now, Candidate& candidate) {
  path_ = candidate.path;
  candidate_index_ = &candidate - candidates_.data();
  switch_time_ = now;
  unanswered_since_ = Time::max();
  round_ = Round::kNone;
  trial_.reset();
}

}  // namespace cuckoo::session
