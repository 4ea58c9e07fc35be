#include "mixer/window_saver.h"

#include <algorithm>

#include "base/log.h"
#include "mixer/commands/room_record.h"
#include "mixer/commands/unsettled_captures.h"

namespace cuckoo::mixer {

bool WindowSaver::save_windows(const pb::RoomRecord& record) {
  if (is_saving_) return false;
  const std::set<std::string> previous = std::exchange(saved_descriptions_, {});
  bool is_saved = true;
  for (const auto& capture : record.unsettled_captures()) {
    if (capture.change_tick() == 0) continue;
    const pb::TakeDescription take = describe_windows(record.state().room_id(), capture);
    if (previous.contains(take.SerializeAsString())) {
      saved_descriptions_.insert(take.SerializeAsString());
      continue;
    }
    is_saved = false;
    if (!is_saving_ && find_open_take(record, take.number()) == nullptr) revise_take(take);
  }
  return is_saved;
}

bool WindowSaver::has_saved_windows(const pb::RoomRecord& record) const {
  return std::ranges::all_of(record.unsettled_captures(), [&](const auto& capture) {
    return capture.change_tick() == 0 ||
           saved_descriptions_.contains(
               describe_windows(record.state().room_id(), capture).SerializeAsString());
  });
}

Detached WindowSaver::revise_take(pb::TakeDescription take) {
  const auto self = shared_from_this();
  is_saving_ = true;
  const Status status = co_await context_.take_writer.seal_take(take);
  // A take that has lost a chunk gets no further revision, from an upload either.
  if (status || status.has_error(ErrorCode::kDataLoss)) {
    saved_descriptions_.insert(take.SerializeAsString());
  } else {
    log_warning("saving the capture windows of take {} failed and will be retried: {}",
                format_take_id({take.room_id(), take.number()}), status.error().message);
    co_await context_.environment.scheduler.sleep_for(1s);
  }
  is_saving_ = false;
}

}  // namespace cuckoo::mixer
