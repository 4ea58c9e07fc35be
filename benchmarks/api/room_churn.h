#pragma once

#include <unordered_map>

#include "benchmarks/api/benchmark_cluster.h"
#include "session/control_channel.h"

namespace cuckoo::benchmarks {

/// The API calls of rooms that sing, without audio. A room lasts four songs on average, and another
/// then replaces it. Sizes and command rates are those of workloads/reference.toml. With songs of
/// 210 s, 40,000 rooms start and finish 190 takes a second.
class RoomChurn {
 public:
  /// `speedup` shortens the songs and raises the command rates.
  RoomChurn(BenchmarkCluster& cluster, LatencyTable& latencies, double speedup);

  /// Adds a room that is at a random point of its song.
  Detached add_room();

 private:
  struct Room {
    api_client::ApiClient backend;
    RoomId room_id = 0;
    std::vector<std::unique_ptr<session::ControlChannel>> members;
    double commands_per_second = 0;
  };

  /// These return false after a failed call. `room` outlives them.
  Future<bool> open_room(Room& room);
  Future<bool> sing_song(Room& room, double remaining_fraction);
  Future<bool> send_member_command(session::ControlChannel& member, pb::CommandKind kind);
  Detached follow_events();

  BenchmarkCluster& cluster_;
  LatencyTable& latencies_;
  double speedup_;
  std::unordered_map<std::string, Time> stop_times_;
};

}  // namespace cuckoo::benchmarks
