#include "cluster/call_window.h"

#include <algorithm>

#include "cluster/key_value_store.h"

namespace cuckoo::cluster {
namespace {
/// A call that started with little of its timeout left would fail, and shrink the window further.
constexpr Duration kSlotTimeout = KeyValueStore::kTimeout / 2;
}  // namespace

bool CallWindow::try_acquire_slot() {
  if (used_count_ >= size_ || !waiters_.empty()) return false;
  ++used_count_;
  return true;
}

Future<bool> CallWindow::wait_for_slot() {
  const uint64_t waiter_id = ++last_waiter_id_;
  scheduler_.schedule_after(kSlotTimeout, [this, waiter_id] {
    if (const auto waiter = waiters_.extract(waiter_id)) waiter.mapped().resolve(false);
  });
  return waiters_[waiter_id].get_future();
}

void CallWindow::release_slot() {
  --used_count_;
  admit_waiters();
}

void CallWindow::admit_waiters() {
  for (; used_count_ < size_ && !waiters_.empty(); ++used_count_) {
    scheduler_.schedule_after(0s, [waiter = waiters_.begin()->second] { waiter.resolve(true); });
    waiters_.erase(waiters_.begin());
  }
}

void CallWindow::record_attempt(bool is_answered) {
  size_ = std::clamp(is_answered ? size_ + 1 : size_ / 2, kMinSize, kMaxSize);
  admit_waiters();
}

}  // namespace cuckoo::cluster
