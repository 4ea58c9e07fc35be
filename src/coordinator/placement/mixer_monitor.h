#pragma once

#include <limits>
#include <map>
#include <optional>

#include "coordinator/index/indexer_client.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::coordinator {

/// Tracks every mixer's load. An indexer polls the mixers. Another coordinator copies an indexer's
/// results, and polls only the mixers that those lack. A mixer is removed once it is both
/// unregistered and silent: one that has only lost etcd still serves its rooms.
class MixerMonitor {
 public:
  struct Mixer {
    pb::NodeRecord node;
    /// When this run of the process was first seen.
    Time first_seen;
    /// As in mixer::arrange_ring().
    size_t ring_index = 0;
    /// Empty unless the last poll was answered.
    std::optional<pb::MixerLoad> load;
    /// When the mixer reported `load`.
    Time load_time = Time::min();
    /// Of another mixer through which this one answers, while it does not answer directly.
    std::string relay_address;
    /// It answers neither directly nor through another mixer, which itself does answer.
    bool is_silent = false;
    /// Seats admitted through this coordinator since the last poll.
    uint32_t admitted_seats = 0;
    /// Resolving it starts the next poll at once.
    std::weak_ptr<Promise<>> poll_trigger;
    /// Seats of this coordinator's unanswered offers.
    uint32_t offered_seats = 0;
    /// The smallest room that the mixer has not taken since the last poll.
    uint32_t refused_seat_count = std::numeric_limits<uint32_t>::max();
  };

  MixerMonitor(Environment environment, const cluster::NodeDirectory& directory,
               const RoomIndex& index, IndexerClient& indexers);

  /// By node id.
  [[nodiscard]] const std::map<std::string, std::shared_ptr<Mixer>>& get_mixers() const {
    return mixers_;
  }
  /// Returns nullptr if the mixer is unknown or was removed.
  std::shared_ptr<Mixer> find_mixer(const std::string& node_id);
  /// Starts the mixer's next poll now, unless its load is recent. `is_silent` follows in 500 ms.
  void request_poll(const std::string& node_id);
  /// False if the room's primary did not answer its last poll, or no mixer holds the room.
  [[nodiscard]] bool is_reachable(const RoomIndex::Entry& room) const;
  /// The seats of all open rooms in etcd, those that have lost their mixers included.
  [[nodiscard]] uint64_t get_recorded_seats() const {
    return index_.is_loaded() ? index_.get_seat_count() : copied_recorded_seats_;
  }

 private:
  Detached follow_directory();
  Detached poll_mixer(std::shared_ptr<Mixer> mixer);
  /// Updates `relay_address` if the poll that starts now is not answered soon.
  Detached find_relay(std::shared_ptr<Mixer> mixer);
  /// Returns an empty string if no other mixer answers.
  std::string draw_relay_address(const Mixer& target);
  Detached copy_loads();
  [[nodiscard]] pb::MixerLoadList list_loads() const;
  [[nodiscard]] Duration get_poll_interval() const;

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  const RoomIndex& index_;
  IndexerClient& indexers_;
  /// From an indexer's last list.
  uint64_t copied_recorded_seats_ = 0;
  std::map<std::string, std::shared_ptr<Mixer>> mixers_;
  /// By node id, the triggers of the polls that copy_loads() makes unnecessary.
  std::map<std::string, std::shared_ptr<Promise<>>> suspended_polls_;
};

}  // namespace cuckoo::coordinator
