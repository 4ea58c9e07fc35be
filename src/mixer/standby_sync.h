#pragma once

#include "mixer/mixer_context.h"

namespace cuckoo::mixer {

/// A primary's calls to the standbys of one room, and what it knows of their copies of the record.
class StandbySync : public std::enable_shared_from_this<StandbySync> {
 public:
  StandbySync(const MixerContext& context, uint32_t own_id) : context_(context), own_id_(own_id) {}

  /// Resolves quickly, with true if every standby of `state` consents to announcing the events up
  /// to `sequence`.
  Future<bool> request_consent(const pb::RoomState& state, uint32_t sequence);
  /// Does nothing for this mixer's own endpoint.
  Detached send_sync(pb::MixerEndpoint endpoint, pb::SyncRoomRequest request);
  /// True unless the standby has the record at `sequence`, or is being sent it.
  [[nodiscard]] bool is_behind(uint32_t endpoint_id, uint32_t sequence) const;
  /// True if the standby had no space for the room when it was last sent the record.
  [[nodiscard]] bool has_refused(uint32_t endpoint_id) const;
  [[nodiscard]] bool has_reached_standby() const { return has_reached_standby_; }
  void forget_standbys() { standbys_.clear(); }

 private:
  struct Standby {
    uint32_t sequence = 0;
    bool has_refused = false;
  };

  const MixerContext& context_;
  const uint32_t own_id_;
  /// By endpoint id.
  std::map<uint32_t, Standby> standbys_;
  bool has_reached_standby_ = false;
  /// The standby that last let a consent request time out is not asked again before this time.
  uint32_t unresponsive_id_ = 0;
  Time next_consent_time_;
};

}  // namespace cuckoo::mixer
