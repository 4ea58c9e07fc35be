#pragma once

#include "mixer/mixer_context.h"
#include "protocol/mixer_rpc.pb.h"
#include "protocol/packet_type.h"

namespace cuckoo::mixer {

/// A primary's calls to the standbys of one room, and what it knows of their copies of the record.
class StandbySync : public std::enable_shared_from_this<StandbySync> {
 public:
  StandbySync(MixerContext& context, uint32_t own_id) : context_(context), own_id_(own_id) {}

  /// Resolves quickly, with true if every standby of `record` but its unasked ones consents to
  /// announcing its events.
  Future<bool> request_consent(const pb::RoomRecord& record, cluster::Revision revision);
  /// Tells the standbys that this mixer never announces `revision`.
  void withdraw_consent(const pb::RoomRecord& record, cluster::Revision revision);
  /// Resolves quickly, with true if a standby whose consent `record` needs will never give it.
  Future<bool> request_veto(const pb::RoomRecord& record, cluster::Revision revision,
                            protocol::Epoch epoch);
  /// Sends an empty consent request, which updates find_consent_error().
  Future<bool> probe_standby(const pb::RoomState& state, const pb::MixerEndpoint& endpoint);
  /// Tells the other mixers of `state` that this one announces no later event under `epoch`.
  void send_resignation(const pb::RoomState& state, protocol::Epoch epoch);
  /// The same, but only for positions up to `tick`.
  void send_position_expiry(const pb::RoomState& state, protocol::Epoch epoch, Tick tick);
  /// The error with which the standby has just failed to consent, if it has.
  [[nodiscard]] std::optional<ErrorCode> find_consent_error(uint32_t endpoint_id) const;
  /// `state` is that of the request's record. Does nothing for this mixer's own endpoint.
  void send_sync(const pb::RoomState& state, const pb::MixerEndpoint& endpoint,
                 const pb::SyncRoomRequest& request);
  /// True unless the standby has the record at `sequence`, or is being sent it.
  [[nodiscard]] bool is_behind(uint32_t endpoint_id, uint32_t sequence) const;
  /// True if the standby had no space for the room when it was last sent the record.
  [[nodiscard]] bool has_refused(uint32_t endpoint_id) const;
  [[nodiscard]] bool has_reached_standby() const { return has_reached_standby_; }
  void clear_standbys() { standbys_.clear(); }

 private:
  template <typename Request>
  void notify_standbys(const pb::RoomState& state, protocol::Epoch epoch, Request request);

  struct Standby {
    uint32_t sequence = 0;
    bool has_refused = false;
    /// To events that it has not been sent yet.
    bool has_consented = false;
    /// Every request since its first may have been held up.
    bool may_have_late_clock = false;
  };
  struct ConsentFailure {
    ErrorCode code = ErrorCode::kUnavailable;
    Time expiry_time;
  };

  struct Sync {
    uint32_t endpoint_id = 0;
    std::string node_id;
    /// The record's placement lists the endpoint.
    bool is_listed = false;
    uint32_t sequence = 0;
    pb::SyncRoomRequest request;
  };

  Detached run_sync(Sync sync);
  Future<Result<pb::Empty>> call_standby(const pb::MixerEndpoint& endpoint,
                                         const pb::ConsentRequest& request);
  Future<bool> send_consent_request(const pb::MixerEndpoint& endpoint, pb::ConsentRequest request);

  MixerContext& context_;
  const uint32_t own_id_;
  /// By endpoint id.
  std::map<uint32_t, Standby> standbys_;
  bool has_reached_standby_ = false;
  std::map<uint32_t, ConsentFailure> consent_failures_;
};

}  // namespace cuckoo::mixer
