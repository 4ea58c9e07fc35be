#include "benchmarks/api/phase.h"

#include <fmt/core.h>

#include <boost/algorithm/string/split.hpp>
#include <span>

#include "protocol/api/target.h"

namespace cuckoo::benchmarks {
namespace {

/// Returns false if `action` is malformed.
bool apply_action(std::string_view action, Phase& phase) {
  const auto count = api::parse_number<uint32_t>(action.substr(action.find('=') + 1));
  if (action.starts_with("open=") && count) {
    phase.opened_room_count = *count;
  } else if (action.starts_with("visit=") && count) {
    phase.visit_rate = *count;
  } else if (action.starts_with("stop=") && count) {
    phase.stopped_room_count = *count;
  } else if (action == "start") {
    phase.stopped_room_count = 0;
  } else if (action == "kill-etcd-follower") {
    phase.etcd_actions.push_back(EtcdAction::kKillFollower);
  } else if (action == "kill-etcd-leader") {
    phase.etcd_actions.push_back(EtcdAction::kKillLeader);
  } else if (action == "restart-etcd") {
    phase.etcd_actions.push_back(EtcdAction::kRestartMembers);
  } else {
    return false;
  }
  return true;
}

}  // namespace

Result<std::vector<Phase>> parse_phases(const std::vector<std::string>& texts) {
  std::vector<Phase> phases;
  Phase previous;
  for (const std::string& text : texts) {
    std::vector<std::string> fields;
    boost::split(fields, text, [](char character) { return character == ':'; });
    fields.resize(std::max<size_t>(fields.size(), 2));
    Phase phase{
        .text = text,
        .speedup = api::parse_number<double>(fields[0]).value_or(0),
        .start_time = previous.end_time,
        .end_time = previous.end_time + api::parse_number<uint32_t>(fields[1]).value_or(0) * 1s,
        .stopped_room_count = previous.stopped_room_count};
    if (!(phase.speedup > 0) || phase.end_time == phase.start_time) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("phase \"{}\" must begin with positive SPEEDUP:SECONDS", text)};
    }
    for (const std::string& action : std::span(fields).subspan(2)) {
      if (apply_action(action, phase)) continue;
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format(R"(phase "{}" has the unknown action "{}")", text, action)};
    }
    phases.push_back(previous = phase);
  }
  return phases;
}

}  // namespace cuckoo::benchmarks
