#pragma once

#include "mixer/failover/standby_sync.h"
#include "mixer/room/hosted_room.h"

namespace cuckoo::mixer {

/// Asks a room's standbys on behalf of its log, and judges which of them can answer.
class StandbyConsent final : public RoomLog::Standbys {
 public:
  StandbyConsent(HostedRoom& room, StandbySync& standby_sync)
      : room_(room), standby_sync_(standby_sync) {}

  Future<> probe_standbys(const pb::RoomState& state) override;
  [[nodiscard]] bool is_unreachable(const pb::MixerEndpoint& endpoint) const override;
  [[nodiscard]] bool may_be_replaced() const override;
  Future<bool> request_veto(const pb::RoomRecord& record, cluster::Revision revision) override;
  Future<bool> request_consent(const pb::RoomRecord& record, cluster::Revision revision) override;
  void withdraw_consent(const pb::RoomRecord& record, cluster::Revision revision) override {
    standby_sync_.withdraw_consent(record, revision);
  }
  void send_resignation(protocol::Epoch epoch) override;
  void send_position_expiry(protocol::Epoch epoch, Tick tick) override {
    standby_sync_.send_position_expiry(room_.get_state(), epoch, tick);
  }

 private:
  [[nodiscard]] bool has_lost_all_standbys() const;

  HostedRoom& room_;
  MixerContext& context_ = room_.get_context();
  StandbySync& standby_sync_;
};

}  // namespace cuckoo::mixer
