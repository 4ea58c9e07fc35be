#pragma once

#include "mixer/realtime/room_view.h"
#include "mixer/take_links.pb.h"

namespace cuckoo::mixer {

/// The link figures of one room's open takes, summed over the mixers that have been its primary.
class TakeLinks {
 public:
  using Shares = google::protobuf::RepeatedPtrField<pb::LinkShare>;

  /// Per take and primary, because any number of listeners can join and leave.
  static constexpr int kMaxListenerShareCount = 32;

  explicit TakeLinks(uint64_t source_id) : source_id_(source_id) {}

  /// Adds what the seats have counted since the last snapshot, if `is_primary`.
  void record_snapshot(const pb::RoomRecord& record, const RoomSnapshot& snapshot, Tick tick,
                       bool is_primary);
  /// Keeps the newer version of each share.
  void merge_shares(const Shares& shares);
  /// True if this mixer has counted anything since the last export_shares().
  [[nodiscard]] bool has_unexported_change() const { return has_unexported_change_; }
  /// Returns every share, until the next change.
  const std::vector<pb::LinkShare>& export_shares();
  /// Returns `take` with its participants' and listeners' link reports.
  [[nodiscard]] pb::TakeDescription describe_take(pb::TakeDescription take) const;

 private:
  struct Baseline {
    uint32_t take_number = 0;
    MemberId member_id = 0;
    /// Of the last snapshot, if this mixer was the primary then.
    std::optional<Tick> tick;
    pb::LinkReport link;
  };

  /// Adds the share if it is new. Returns null if that would exceed kMaxListenerShareCount.
  pb::LinkShare* get_share(uint32_t take_number, MemberId member_id, bool is_listener,
                           uint64_t source_id);
  /// Returns the sum of the member's shares, or nothing if there are none.
  [[nodiscard]] std::optional<pb::LinkShare> sum_shares(uint32_t take_number, MemberId member_id,
                                                        bool is_listener) const;

  const uint64_t source_id_;
  protocol::Epoch epoch_ = 0;
  /// Takes up to this number began under an earlier epoch.
  uint32_t epoch_sequence_ = 0;
  std::array<Baseline, kMaxSeats> baselines_;
  std::vector<pb::LinkShare> shares_;
  bool has_unexported_change_ = false;
};

}  // namespace cuckoo::mixer
