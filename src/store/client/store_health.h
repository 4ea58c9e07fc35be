#pragma once

#include "store/client/frame_writer.h"
#include "store/client/quorum.h"

namespace cuckoo::store {

/// What a writer knows of one store from its answers to appends and probes.
struct StoreHealth {
  static constexpr Duration kProbeInterval = 350ms;
  /// A store that has answered nothing this long after a probe is sent probes only.
  static constexpr Duration kProbeTimeout = 750ms;

  [[nodiscard]] bool is_writable(uint32_t group_index, Time now) const {
    return now < accepting_until && !uncounted_groups[group_index];
  }
  /// True if a probe is overdue, and no request has since been answered within kProbeTimeout. A
  /// probe waits behind the chunks on its connection, but not for the disk.
  [[nodiscard]] bool is_path_stalled(Time now) const { return now >= path_deadline; }
  /// Returns true if a probe is due, which the caller must send. The map has `store_count` stores.
  bool take_probe_turn(Time now, size_t store_count);
  /// For any answer of the store, an error included.
  void record_round_trip(Time now, Duration latency);
  void record_response(const pb::AppendResponse& response);

  std::string node_id;
  std::string address;
  Time accepting_until = Time::min();
  Time path_deadline = Time::max();
  /// Of the last probe, or answer within kProbeTimeout.
  Time contact_time = Time::min();
  /// Until then, the store holds a room of which this mixer is the primary or a standby.
  Time needed_until = Time::min();
  GroupSet uncounted_groups;
  GroupSet waiting_groups;
  uint64_t registration_token = 0;
  bool is_slow = false;
  bool is_low_on_space = false;
  bool is_full = false;
};

/// Tells from the health of a placement map's stores which rooms and groups can be written.
class StoreHealthTable {
 public:
  explicit StoreHealthTable(const Scheduler& scheduler) : scheduler_(scheduler) {}

  /// A store keeps its StoreHealth object if it keeps its address.
  void set_map(MapPointer map);
  /// Null until a map is known.
  [[nodiscard]] const MapPointer& get_map() const { return map_; }
  /// By StoreIndex of the current map.
  [[nodiscard]] const std::vector<std::shared_ptr<StoreHealth>>& get_stores() const {
    return stores_;
  }

  /// Addresses of the room's replicas that accept writes. Slow ones are left out if
  /// `excludes_slow`.
  [[nodiscard]] std::vector<std::string> get_writable_addresses(RoomId room_id,
                                                                bool excludes_slow) const;
  [[nodiscard]] bool is_store_writable(StoreIndex index, RoomId room_id) const {
    return stores_[index]->is_writable(get_group_index(room_id), scheduler_.now());
  }
  /// Those that refuse chunks for lack of space. They still seal takes.
  [[nodiscard]] std::vector<std::string> get_full_addresses(RoomId room_id) const;
  /// Also has the room's replicas probed at the full rate for a while.
  [[nodiscard]] bool is_writable(RoomId room_id) const;
  /// True unless two of the group's replicas are writable over paths that are not stalled.
  [[nodiscard]] bool is_group_blocked(uint32_t group_index) const;
  [[nodiscard]] GroupSet get_blocked_groups() const;
  [[nodiscard]] GroupSet get_unusable_groups() const;
  /// Considers the stores' health, and not the backlog.
  [[nodiscard]] std::string get_refusal_reason() const;
  /// True if at least two of the group's replicas are writable and free of `defect`, if given.
  [[nodiscard]] bool has_healthy_quorum(uint32_t group_index, Time now,
                                        bool StoreHealth::* defect = nullptr) const;

 private:
  const Scheduler& scheduler_;
  MapPointer map_;
  std::vector<std::shared_ptr<StoreHealth>> stores_;
};

}  // namespace cuckoo::store
