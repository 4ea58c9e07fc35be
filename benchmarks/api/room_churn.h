#pragma once

#include <climits>
#include <list>

#include "benchmarks/api/phase.h"
#include "benchmarks/api/take_settlement.h"
#include "benchmarks/api/take_tracker.h"

namespace cuckoo::benchmarks {

/// The API calls and settlements of rooms that sing, without audio. A room lasts four songs on
/// average, and another then replaces it. Sizes and command rates are those of
/// workloads/reference.toml. With songs of 210 s, 40,000 rooms start and finish 190 takes a second.
class RoomChurn {
 public:
  RoomChurn(ClusterClients& clients, LatencyTable& latencies, TakeTracker& takes,
            std::vector<Phase> phases);

  /// Adds a room that is at a random point of its song. Its replacements keep `room_index`.
  Detached add_room(uint32_t room_index);
  /// Adds a room that sings one short song. It gives up after three refused creations.
  Detached add_visiting_room();

 private:
  struct Room {
    api_client::ApiClient backend;
    uint32_t index = 0;
    RoomId room_id = 0;
    uint32_t take_number = 0;
    std::list<SilentMember> members;
    /// Uniform in [0, 1). The rooms with the lowest values send 30 commands a minute.
    double activity_rank = 0;
  };

  [[nodiscard]] const Phase& get_phase() const;

  /// Repeats `start_call` until it succeeds or fails permanently. Each attempt is one sample.
  template <typename Function>
  std::invoke_result_t<Function> retry_call(const char* operation, Function start_call,
                                            int max_attempt_count = INT_MAX);

  /// `room` outlives these. Those that return a bool return false after a permanent failure.
  Future<bool> open_room(Room& room, int max_creation_count = INT_MAX);
  Future<> close_room(Room& room);
  Future<> wait_until_started(const Room& room);
  Future<bool> start_song(Room& room);
  Future<bool> sing_song(Room& room, double remaining_fraction);
  Future<bool> stop_song(Room& room, std::optional<Time> burst_start_time);
  Future<Result<pb::RoomEvent>> send_room_command(Room& room, pb::CommandKind kind);
  Future<Result<pb::RoomEvent>> send_member_command(const Room& room, SilentMember& member,
                                                    pb::CommandKind kind);

  ClusterClients& clients_;
  LatencyTable& latencies_;
  TakeTracker& takes_;
  /// The last one never ends.
  std::vector<Phase> phases_;
};

}  // namespace cuckoo::benchmarks
