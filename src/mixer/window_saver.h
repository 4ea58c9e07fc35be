#pragma once

#include <set>

#include "mixer/mixer_context.h"

namespace cuckoo::mixer {

/// Gives the stores the capture windows that have changed since their take's seal, because uploads
/// outlast the room's record. A new primary repeats that, which changes nothing.
class WindowSaver : public std::enable_shared_from_this<WindowSaver> {
 public:
  explicit WindowSaver(MixerContext& context) : context_(context) {}

  /// Starts the next save that `record` needs. Returns true if it needs none.
  bool save_windows(const pb::RoomRecord& record);
  /// True if the stores have every changed window of `record`.
  [[nodiscard]] bool has_saved_windows(const pb::RoomRecord& record) const;

 private:
  Detached revise_take(pb::TakeDescription take);

  MixerContext& context_;
  /// Serialized.
  std::set<std::string> saved_descriptions_;
  bool is_saving_ = false;
};

}  // namespace cuckoo::mixer
