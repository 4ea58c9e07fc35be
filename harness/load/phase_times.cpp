#include "harness/load/phase_times.h"

#include <nlohmann/json.hpp>

#include "protocol/room.pb.h"

namespace cuckoo::load {

std::string format_phase_times(const history::History& history, WallTime start_time,
                               Duration read_start, Duration read_end) {
  std::map<std::string, double> times{{"start_unix_s", to_seconds(start_time.time_since_epoch())},
                                      {"read_started", to_seconds(read_start)},
                                      {"read_back", to_seconds(read_end)}};
  const auto extend_phase = [&](const std::string& name, history::Timestamp time) {
    if (time != history::kNever) times[name] = std::max(times[name], to_seconds(time));
  };
  for (const history::RoomHistory& room : history.rooms) {
    extend_phase("admitted", room.admission.interval.end);
    bool has_played = false;
    for (const history::CommandRecord& command : room.commands) {
      if (command.request.error_code != 0) continue;
      if (command.kind == pb::COMMAND_PLAY && !std::exchange(has_played, true))
        extend_phase("playing", command.request.interval.end);
      if (command.kind == pb::COMMAND_STOP) extend_phase("stopped", command.request.interval.end);
    }
    for (const history::TakeHistory& take : room.takes) extend_phase("sealed", take.finish_time);
  }
  return nlohmann::json(times).dump() + "\n";
}

}  // namespace cuckoo::load
