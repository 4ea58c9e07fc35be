#pragma once

#include <fmt/core.h>

#include "harness/checker/client_view.h"
#include "harness/checker/failovers.h"
#include "harness/checker/summary.h"

namespace cuckoo::checker {

std::string format_stamp(Stamp stamp);

inline bool has_error(const history::CommandRecord& command, ErrorCode code) {
  return command.request.error_code == static_cast<uint32_t>(code);
}

inline bool is_server_error(const history::CommandRecord& command) {
  return command.request.error_code >= static_cast<uint32_t>(ErrorCode::kNoCapacity);
}

/// One room's history with the indexes that the checks share, and the summary that they add to.
class RoomView {
 public:
  RoomView(const history::RoomHistory& room, const history::RunHistory& run_history,
           Summary& destination);

  /// Returns the announced segment that covers `tick`, or nullptr.
  [[nodiscard]] const history::SegmentRecord* find_segment_at(Tick tick) const;
  /// Returns when `mix` was due, by the deadline that the previous mix frame announced.
  [[nodiscard]] Duration get_due_time(const ClientView& client,
                                      const history::MixRecord& mix) const;
  [[nodiscard]] bool has_disconnected_client(Period period) const;

  void add_cases(Check check, uint64_t count = 1) { summary.get_check(check).case_count += count; }
  void require_cases(Check check) { summary.get_check(check).is_required = true; }

  /// `client` may be null. A violation of `monotonic`, `alignment`, `saved_durable`,
  /// `exactly_once` or `command_order` is unconditional: it fails even an invalid run.
  template <typename... Arguments>
  void add_violation(Check check, Duration time, const ClientView* client,
                     fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    summary.unconditional_violation_count += is_unconditional(check) ? 1 : 0;
    add_formatted_violation(check, time, client, format, fmt::make_format_args(arguments...));
  }
  /// For a command's latency and for a take that was not read, which an invalid run can cause.
  template <typename... Arguments>
  void add_conditional_violation(Check check, Duration time, const ClientView* client,
                                 fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
    add_formatted_violation(check, time, client, format, fmt::make_format_args(arguments...));
  }

  const history::RoomHistory& records;
  const history::RunHistory& run;
  Summary& summary;
  GroupFigures& group;
  RoomClockMap clock;
  std::vector<ClientView> clients;
  std::vector<Failover> failovers;
  /// By sequence number, as the client that learned of each one first saw it.
  std::map<uint32_t, history::SegmentRecord> segments;
  std::map<uint32_t, history::EventRecord> events;
  /// By command id.
  std::map<uint64_t, const history::CommandRecord*> commands;

 private:
  static bool is_unconditional(Check check) {
    return check == Check::kMonotonic || check == Check::kAlignment ||
           check == Check::kSavedDurable || check == Check::kExactlyOnce ||
           check == Check::kCommandOrder;
  }
  void add_formatted_violation(Check check, Duration time, const ClientView* client,
                               fmt::string_view format, fmt::format_args arguments);
};

}  // namespace cuckoo::checker
