#include "mixer/admission/request_window.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

/// Above the two commits that a command may take while etcd is within its promised latency.
constexpr Duration kSlowRequestLatency = 1200ms;
/// While requests are quicker, the window doubles in each round trip. Otherwise it grows by a
/// quarter.
constexpr Duration kQuickRequestLatency = kSlowRequestLatency / 2;
/// The least window carries the rooms' usual requests on a network so slow that all of them are.
constexpr size_t kMinWindowSize = 64;
constexpr size_t kRoomsPerMinRequest = 4;
constexpr double kSlowShareSampleWeight = 1.0 / 8;
/// A request whose room is removed may never resolve.
constexpr Duration kMaxPermitAge = 5s;

}  // namespace

bool RequestWindow::is_exempt(const pb::RoomCommandRequest& request) {
  switch (request.command().kind()) {
    // These can wait for the stores, whose slowness must not shed other commands.
    case pb::COMMAND_SET_MUTED:
    case pb::COMMAND_REMOVE:
    case pb::COMMAND_LEAVE:
    // These end a room's load.
    case pb::COMMAND_STOP:
    case pb::COMMAND_CLOSE:
      return true;
    default:
      return false;
  }
}

void RequestWindow::hold_permit(const Promise<bool>& is_successful) {
  ++running_count_;
  scheduler_.schedule_after(kMaxPermitAge, [is_successful] { is_successful.resolve(false); });
  is_successful.get_future().then([this, start_time = scheduler_.now()](bool has_succeeded) {
    resize_window(start_time, has_succeeded);
    --running_count_;
    limiter_.finish_request();
  });
}

void RequestWindow::resize_window(Time start_time, bool is_successful) {
  const Duration latency = scheduler_.now() - start_time;
  const bool is_slow = latency > kSlowRequestLatency;
  if (!is_slow && !is_successful) return;
  slow_share_ += kSlowShareSampleWeight * ((is_slow ? 1 : 0) - slow_share_);
  // A few slow requests wait for something of their own, such as a store. A request from before the
  // last decrease does not show its effect.
  if (is_slow && slow_share_ > 0.5 && start_time >= shrink_time_) {
    size_ = std::min(size_, static_cast<double>(running_count_)) / 2;
    shrink_time_ = scheduler_.now();
  } else if (!is_slow) {
    size_ += latency < kQuickRequestLatency ? 1 : 0.25;
  }
  const size_t min_size =
      std::clamp(count_rooms_() / kRoomsPerMinRequest, kMinWindowSize, kMaxSize);
  size_ = std::clamp<double>(size_, static_cast<double>(min_size), kMaxSize);
  limiter_.set_max_request_count(static_cast<size_t>(size_));
}

}  // namespace cuckoo::mixer
