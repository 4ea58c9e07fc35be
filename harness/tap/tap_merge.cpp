#include "harness/tap/tap_merge.h"

#include <fmt/core.h>

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "platform/parallel.h"

namespace cuckoo::tap {
namespace {

using history::Timestamp;

class PacketIndex {
 public:
  explicit PacketIndex(std::vector<TapFile>& taps)
      : offsets_(taps.size(), history::kNever), node_ids_(taps.size()) {
    for (uint32_t tap_index = 0; tap_index < taps.size(); ++tap_index) {
      // Of a duplicated packet, the first copy counts.
      for (const PacketRecord& packet : std::exchange(taps[tap_index].packets, {})) {
        entries_.emplace(packet.packet_id, Entry{packet.time, tap_index});
      }
    }
  }

  /// Shifts the clock of the tap that saw `mix`, so that its least delayed mix has no delay.
  /// Returns false if no tap saw it.
  bool align_clock(const history::MixRecord& mix, const std::string& node_id) {
    const auto entry = entries_.find(mix.packet_id);
    if (entry == entries_.end()) return false;
    node_ids_[entry->second.tap_index] = node_id;
    Timestamp& offset = offsets_[entry->second.tap_index];
    offset = std::min(offset, mix.departure_time - entry->second.time);
    return true;
  }

  /// Returns kNever if no tap saw the packet, and `recorded_time` if its tap saw no mix: that mixer
  /// was only a standby.
  [[nodiscard]] Timestamp get_time(history::PacketId packet_id, Timestamp recorded_time) const {
    const auto entry = entries_.find(packet_id);
    if (entry == entries_.end()) return history::kNever;
    const Timestamp offset = offsets_[entry->second.tap_index];
    return offset == history::kNever ? recorded_time : entry->second.time + offset;
  }

  /// Appends the probes of `tap` on the history's clock, unless its mixer was only a standby.
  void add_probes(TapFile& tap, size_t tap_index, history::RunHistory& run) const {
    const Timestamp offset = offsets_[tap_index];
    if (offset == history::kNever) return;
    for (history::CpuProbeRecord& probe : tap.cpu_probes) {
      probe.node_id = node_ids_[tap_index];
      for (history::Interval& stall : probe.stalls)
        stall = {stall.start + offset, stall.end + offset};
      run.cpu_probes.push_back(std::move(probe));
    }
  }

 private:
  struct Entry {
    Timestamp time;
    uint32_t tap_index;
  };

  boost::unordered_flat_map<history::PacketId, Entry> entries_;
  /// By tap: the history's clock minus the tap's.
  std::vector<Timestamp> offsets_;
  std::vector<std::string> node_ids_;
};

std::set<uint32_t> find_local_mixers(const history::RoomHistory& room,
                                     const std::set<std::string>& local_node_ids) {
  std::set<uint32_t> mixer_ids;
  for (const auto& [mixer_id, node_id] : room.mixer_nodes) {
    if (local_node_ids.contains(node_id)) mixer_ids.insert(mixer_id);
  }
  return mixer_ids;
}

/// A further copy can be relayed, so it need not have left the machine of the mixer that it names.
/// The checks judge the time of the first copy.
bool is_tapped(const history::MixRecord& mix, const std::set<uint32_t>& local_ids) {
  return !mix.is_repair && !local_ids.contains(mix.mixer_id);
}

/// Returns the number of lost uplinks.
size_t replace_times(const PacketIndex& index, history::RoomHistory& room,
                     const std::set<uint32_t>& local_ids) {
  size_t lost_count = 0;
  std::erase_if(room.network_round_trips_us,
                [&](const auto& entry) { return !local_ids.contains(entry.first); });
  for (history::ClockRecord& sample : room.clock_samples) {
    if (local_ids.contains(sample.mixer_id)) continue;
    sample.departure_time = index.get_time(sample.packet_id, sample.departure_time);
  }
  for (history::ClientHistory& client : room.clients) {
    for (history::MixRecord& mix : client.mixes) {
      if (!is_tapped(mix, local_ids)) continue;
      mix.departure_time = index.get_time(mix.packet_id, mix.departure_time);
    }
    for (history::UplinkRecord& uplink : client.uplinks) {
      if (uplink.delivery == history::DeliveryStatus::kDropped ||
          local_ids.contains(uplink.mixer_id))
        continue;
      uplink.arrival_time = index.get_time(uplink.packet_id, uplink.arrival_time);
      if (uplink.arrival_time == history::kNever) ++lost_count;
    }
  }
  return lost_count;
}

}  // namespace

Result<size_t> merge_taps(std::vector<TapFile> taps, history::History& history, size_t thread_count,
                          const std::set<std::string>& local_node_ids) {
  PacketIndex index(taps);
  for (history::RoomHistory& room : history.rooms) {
    const std::set<uint32_t> local_ids = find_local_mixers(room, local_node_ids);
    for (const history::ClientHistory& client : room.clients) {
      for (const history::MixRecord& mix : client.mixes) {
        if (!is_tapped(mix, local_ids)) continue;
        if (mix.packet_id == 0) {
          return Error{ErrorCode::kInvalidArgument,
                       "the history has no packet ids; only a run with --config records them"};
        }
        if (index.align_clock(mix, room.mixer_nodes[mix.mixer_id])) continue;
        return Error{ErrorCode::kInvalidArgument,
                     fmt::format("no tap file has the mix that {} sent at {:.3f} s; tap each mixer "
                                 "for the whole run, and give its file for this load machine",
                                 room.mixer_nodes[mix.mixer_id], to_seconds(mix.departure_time))};
      }
    }
  }
  std::erase_if(history.run.cpu_probes,
                [&](const auto& probe) { return !local_node_ids.contains(probe.node_id); });
  for (size_t tap_index = 0; tap_index < taps.size(); ++tap_index) {
    index.add_probes(taps[tap_index], tap_index, history.run);
  }
  std::atomic<size_t> lost_count = 0;
  platform::run_in_parallel(history.rooms.size(), thread_count, [&](size_t room_index, size_t) {
    history::RoomHistory& room = history.rooms[room_index];
    lost_count += replace_times(index, room, find_local_mixers(room, local_node_ids));
  });
  return lost_count.load();
}

}  // namespace cuckoo::tap
