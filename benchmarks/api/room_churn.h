#pragma once

#include "benchmarks/api/benchmark_cluster.h"
#include "client/session/control_channel.h"

namespace cuckoo::benchmarks {

/// A period in which songs are `speedup` times shorter, and commands as many times more frequent.
struct Phase {
  double speedup = 1;
  Time end_time;
};

/// The API calls of rooms that sing, without audio. A room lasts four songs on average, and another
/// then replaces it. Sizes and command rates are those of workloads/reference.toml. With songs of
/// 210 s, 40,000 rooms start and finish 190 takes a second.
class RoomChurn {
 public:
  RoomChurn(ClusterClients& clients, LatencyTable& latencies, std::vector<Phase> phases);

  /// Adds a room that is at a random point of its song.
  Detached add_room();

 private:
  struct Room {
    api_client::ApiClient backend;
    RoomId room_id = 0;
    std::vector<std::unique_ptr<session::ControlChannel>> members;
    /// Uniform in [0, 1). The rooms with the lowest values send 30 commands a minute.
    double activity_rank = 0;
  };

  /// Repeats `start_call` until it succeeds or fails permanently. Each attempt is one sample.
  template <typename Function>
  std::invoke_result_t<Function> retry_call(const char* operation, Function start_call);

  /// These return false after a permanent failure. `room` outlives them.
  Future<bool> open_room(Room& room);
  Future<bool> sing_song(Room& room, double remaining_fraction);
  Future<bool> send_member_command(session::ControlChannel& member, pb::CommandKind kind);

  ClusterClients& clients_;
  LatencyTable& latencies_;
  /// The last one never ends.
  std::vector<Phase> phases_;
};

}  // namespace cuckoo::benchmarks
