#pragma once

#include <vector>

#include "base/path_sender.h"
#include "protocol/room.pb.h"

namespace cuckoo::session {

/// Chooses how to reach one mixer. When the path in use stops being answered, it probes new sockets
/// of each address family and then TLS, started one after the other as in RFC 8305, and moves to
/// the best that answers. From TLS it returns to UDP. See journal/paths.md.
class PathSelector {
 public:
  PathSelector(const pb::MixerEndpoint& endpoint, bool prefers_ipv6);

  [[nodiscard]] bool has_path() const { return !candidates_.empty(); }
  /// Requires has_path().
  [[nodiscard]] const Path& get_path() const { return path_; }

  /// A packet that the mixer must answer was sent on the path.
  void record_request(Time now) { unanswered_since_ = std::min(unanswered_since_, now); }
  /// The mixer has answered a packet that was sent at `request_time`.
  void record_answer(Time request_time) {
    unanswered_since_ = Time::max();
    if (request_time >= switch_time_) trial_.reset();
  }
  void record_probe_answer(Time now, uint64_t socket_id);

  /// The path has failed once a request is unanswered for `timeout`. Calls `send_probe` for each
  /// probe that is due, and returns true if the path has changed.
  bool poll(Time now, Duration timeout, const std::function<void(const Path&)>& send_probe);

 private:
  struct Candidate {
    /// With the socket of the current round.
    Path path;
    Time next_probe_time = Time::max();
    Time last_probe_time;
    /// Of the first answer in the current round.
    std::optional<Time> answer_time;
    /// It answered probes but then failed, as behind a firewall that inspects the traffic.
    Time distrusted_until = Time::min();
    Duration distrust_period{};
  };
  /// A return to UDP that no answer has confirmed yet.
  struct Trial {
    Path tunnel_path;
    size_t tunnel_index = 0;
    Time deadline;
  };
  enum class Round { kNone, kRecovery, kReturnToUdp };

  void distrust_transport(Time now);
  void start_round(Time now, Round round);
  /// Returns null if no candidate is to replace the path yet.
  Candidate* choose_candidate(Time now);
  void switch_path(Time now, Candidate& candidate);

  Path path_;
  Time unanswered_since_ = Time::max();
  Round round_ = Round::kNone;
  Time round_end_;
  std::optional<Trial> trial_;
  /// In order of preference.
  std::vector<Candidate> candidates_;
  size_t candidate_index_ = 0;
  Time switch_time_ = Time::min();
  uint64_t last_socket_id_;
};

}  // namespace cuckoo::session
