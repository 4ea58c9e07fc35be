#pragma once

#include <algorithm>

#include "client/session/mixer_link.h"

namespace cuckoo::session {

/// A client's links to the mixers of its room's placement, and which of them is the primary.
class MixerLinks {
 public:
  MixerLinks(PathSender& socket, bool prefers_ipv6)
      : socket_(socket), prefers_ipv6_(prefers_ipv6) {}

  /// Closes all links; follow_placement() opens new ones as `member`.
  void set_identity(RoomId room_id, const pb::Member& member, const protocol::Key& member_key);
  /// Makes the links match `placement`. If that keeps none, it calls `replacement_handler` while
  /// the former links still exist.
  void follow_placement(Time now, Random& random, const pb::Placement& placement,
                        const std::function<void()>& replacement_handler);
  /// Follows the highest epoch, of the placement or of a link's status, whose primary has a link.
  void update_epoch(protocol::Epoch placement_epoch);

  /// In the placement's order.
  auto begin() { return links_.begin(); }
  auto end() { return links_.end(); }
  [[nodiscard]] auto begin() const { return links_.begin(); }
  [[nodiscard]] auto end() const { return links_.end(); }
  /// Returns null if the mixer has no link.
  MixerLink* find_link(uint32_t mixer_id);
  [[nodiscard]] const MixerLink* find_link(uint32_t mixer_id) const;

  [[nodiscard]] const protocol::Key& get_member_key() const { return member_key_; }
  [[nodiscard]] protocol::Epoch get_epoch() const { return epoch_; }
  /// Above get_epoch() after a placement has dropped the mixer that the client followed.
  [[nodiscard]] protocol::Epoch get_highest_epoch() const { return highest_epoch_; }
  [[nodiscard]] uint32_t get_primary_id() const { return protocol::get_primary_id(epoch_); }
  [[nodiscard]] bool is_primary(const MixerLink& link) const {
    return link.get_mixer_id() == get_primary_id();
  }
  [[nodiscard]] bool is_first_standby(const MixerLink& link) const {
    return &link - links_.data() == (is_primary(links_.front()) ? 1 : 0);
  }
  /// The default status until the primary has reported under the current epoch.
  [[nodiscard]] const MixerLink::MixerStatus& get_primary_status() const;
  [[nodiscard]] bool is_healthier_than_primary(const MixerLink& link) const {
    return link.get_status().health_rank > get_primary_status().health_rank;
  }
  /// True if the primary is reached through TLS.
  [[nodiscard]] bool uses_tunnel() const;
  /// When any mixer last sent a packet, or its link was opened.
  [[nodiscard]] Time get_last_received() const;
  /// The highest event sequence number that a mixer has reported.
  [[nodiscard]] uint32_t get_newest_sequence() const;

 private:
  PathSender& socket_;
  const bool prefers_ipv6_;
  protocol::Hello identity_;
  protocol::Key member_key_{};
  std::vector<MixerLink> links_;
  protocol::Epoch epoch_ = 0;
  protocol::Epoch highest_epoch_ = 0;
};

}  // namespace cuckoo::session
