#pragma once

#include <vector>

#include "protocol/records.pb.h"

namespace cuckoo::protocol {

inline constexpr uint32_t kUnknownRunTag = 0;

/// Identifies a run among those of one singer in one take.
constexpr uint32_t get_run_tag(uint64_t instance_id) { return static_cast<uint32_t>(instance_id); }

/// The ticks of a capture window that belong to one run of the app.
struct WindowRun {
  uint32_t tag = kUnknownRunTag;
  int64_t first_tick = 0;
  /// INT64_MAX if the window is open.
  int64_t end_tick = 0;
};

/// Returns consecutive runs that cover `window`, at least one.
std::vector<WindowRun> list_window_runs(const pb::CaptureWindow& window);

/// The same without the ticks of the window's gaps.
std::vector<WindowRun> list_allowed_runs(const pb::CaptureWindow& window);

}  // namespace cuckoo::protocol
