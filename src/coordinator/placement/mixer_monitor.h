#pragma once

#include <limits>
#include <map>
#include <optional>
#include <set>

#include "coordinator/index/indexer_client.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::coordinator {

/// Tracks every mixer's load. An indexer polls the mixers. Another coordinator copies an indexer's
/// results, and polls only a mixer for which a request waits, and a few of which the indexers
/// report nothing. A mixer is removed once it is both unregistered and silent: one that has only
/// lost etcd still serves its rooms.
class MixerMonitor {
 public:
  struct Mixer {
    void record_answer(Time time) {
      if (time <= answer_time) return;
      answer_time = time;
      is_silent = false;
    }

    pb::NodeRecord node;
    /// When this run of the process was first seen.
    Time first_seen;
    /// As in mixer::arrange_ring().
    size_t ring_index = 0;
    /// Empty unless the last poll was answered, be it this coordinator's or an indexer's.
    std::optional<pb::MixerLoad> load;
    /// When the mixer reported `load`.
    Time load_time = Time::min();
    /// When this coordinator's last poll ended.
    Time poll_time = Time::min();
    /// Of the last poll that was answered.
    Duration poll_latency{};
    /// When the mixer is last known to have answered anything, here or at an indexer.
    Time answer_time = Time::min();
    /// `load` is the outcome of that poll, and not of an indexer's.
    bool has_own_result = false;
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

  /// False until the first round of polls or copies has ended.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  /// By node id.
  [[nodiscard]] const std::map<std::string, std::shared_ptr<Mixer>>& get_mixers() const {
    return mixers_;
  }
  /// Returns nullptr if the mixer is unknown or was removed.
  std::shared_ptr<Mixer> find_mixer(const std::string& node_id);
  /// Starts the mixer's next poll now, unless the last is recent. `is_silent` follows in 500 ms, or
  /// later if the last was slow.
  void request_poll(const std::string& node_id);
  /// False if the room's primary did not answer its last poll, or no mixer holds the room.
  [[nodiscard]] bool is_reachable(const RoomIndex::Entry& room) const;
  /// The seats of all open rooms in etcd, those that have lost their mixers included.
  [[nodiscard]] uint64_t get_recorded_seats() const {
    return index_.is_loaded() ? index_.get_seat_count() : copied_recorded_seats_;
  }

 private:
  Detached follow_directory();
  void add_registered_mixers();
  Detached poll_mixer(std::shared_ptr<Mixer> mixer);
  /// Resolves when the mixer's next poll is due.
  Future<> await_poll(Mixer& mixer, bool is_suspended);
  /// Updates `relay_address` if the poll that starts now is not answered soon.
  Detached find_relay(std::shared_ptr<Mixer> mixer);
  /// Returns an empty string if no other mixer answers.
  std::string draw_relay_address(const Mixer& target);
  Detached copy_loads();
  /// Asks the other indexers too if the selected one's list is incomplete.
  Future<> copy_load_lists();
  /// Removes the mixers of `list` from `unlisted_ids`.
  void copy_load_list(const pb::MixerLoadList& list, Time request_time,
                      std::set<std::string>& unlisted_ids);
  /// Polls a few of `node_ids`. If `has_list`, the others count as unreachable.
  void handle_unlisted_mixers(const std::set<std::string>& node_ids, bool has_list);
  [[nodiscard]] pb::MixerLoadList list_loads() const;
  [[nodiscard]] Duration get_poll_interval() const;

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  const RoomIndex& index_;
  IndexerClient& indexers_;
  /// From an indexer's last list.
  uint64_t copied_recorded_seats_ = 0;
  std::optional<uint64_t> directory_version_;
  bool is_loaded_ = false;
  std::map<std::string, std::shared_ptr<Mixer>> mixers_;
  /// By node id, the triggers of the polls that copy_loads() makes unnecessary.
  std::map<std::string, std::shared_ptr<Promise<>>> suspended_polls_;
};

}  // namespace cuckoo::coordinator
