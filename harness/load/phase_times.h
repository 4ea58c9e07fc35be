#pragma once

#include "harness/history/records.h"

namespace cuckoo::load {

/// Returns a JSON object with `start_unix_s`, and with the seconds from the start at which the
/// rooms of `history` had all been answered (`admitted`), had begun their first song (`playing`),
/// had stopped their last (`stopped`), had finished takes (`sealed`) and were read back. A phase
/// that no room reached is left out.
std::string format_phase_times(const history::History& history, WallTime start_time,
                               Duration read_start, Duration read_end);

}  // namespace cuckoo::load
