#pragma once

#include "client/session/capture_gate.h"
#include "client/session/media_channel.h"

namespace cuckoo::session {

/// A member's copy of its room's state. Advances it by grants and announcements, and reports each
/// change to its listeners.
class RoomFollower {
 public:
  /// They must outlive the follower, and need not be constructed before it.
  struct Listeners {
    MediaChannel& media;
    TakeRecorder& recorder;
    CaptureGate& capture_gate;
    SessionObserver& observer;
  };

  RoomFollower(const Scheduler& scheduler, Random& random, uint64_t instance_id,
               Listeners listeners)
      : scheduler_(scheduler), random_(random), instance_id_(instance_id), listeners_(listeners) {}

  /// Requires that `grant` has a member and a member_key.
  void apply_grant(const pb::JoinGrant& grant);
  void apply_announcements(ByteSpan bytes);

  [[nodiscard]] bool has_joined() const { return member_.id() != 0; }
  [[nodiscard]] const pb::RoomState& get_state() const { return state_; }
  [[nodiscard]] const pb::Member& get_member() const { return member_; }
  [[nodiscard]] bool may_capture() const {
    return !member_.is_muted() && !listeners_.capture_gate.has_seen_end_of_run();
  }
  [[nodiscard]] const protocol::AnnouncementLog& get_announcements() const {
    return announcements_;
  }

 private:
  [[nodiscard]] bool may_have_missed_mute(const pb::JoinGrant& grant) const;
  void store_capture_proofs(const pb::JoinGrant& grant);
  void open_missed_takes(const pb::JoinGrant& grant, bool skips_events);
  [[nodiscard]] bool is_end_of_run(const pb::RoomEvent& event) const;
  void apply_event(const pb::RoomEvent& event);
  void report_lateness(const pb::RoomEvent& event);

  const Scheduler& scheduler_;
  Random& random_;
  const uint64_t instance_id_;
  const Listeners listeners_;
  pb::RoomState state_;
  pb::Member member_;
  protocol::Key member_key_{};
  protocol::AnnouncementLog announcements_;
};

}  // namespace cuckoo::session
