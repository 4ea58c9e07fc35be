#include "mixer/realtime/save_window.h"

#include <algorithm>

namespace cuckoo::mixer {

uint32_t SaveWindow::skip_to(uint32_t first_unsaved_serial) {
  if (first_unsaved_serial <= saved_end_) return 0;
  uint32_t skipped_count = 0;
  for (uint32_t serial = saved_end_; serial < first_unsaved_serial && contains(serial); ++serial) {
    skipped_count += is_pending(serial);
    accepted_[serial % kSize] = saved_[serial % kSize] = false;
  }
  saved_end_ = first_unsaved_serial;
  pending_count_ -= skipped_count;
  advance_ends();
  return skipped_count;
}

void SaveWindow::mark_accepted(uint32_t serial) {
  accepted_[serial % kSize] = true;
  highest_accepted_ = std::max(highest_accepted_, serial);
  ++pending_count_;
  advance_ends();
}

void SaveWindow::mark_saved(uint32_t serial) {
  if (!contains(serial)) return;
  pending_count_ -= is_pending(serial);
  accepted_[serial % kSize] = saved_[serial % kSize] = true;
  if (serial >= saved_run_end_) {
    constexpr int kMaxRunLength = 64;
    saved_run_length_ =
        serial == saved_run_end_ ? std::min(saved_run_length_ + 1, kMaxRunLength) : 1;
    saved_run_end_ = serial + 1;
  }
  advance_ends();
}

void SaveWindow::discard_unsaved() {
  accepted_ = saved_;
  accepted_end_ = saved_end_;
  pending_count_ = 0;
}

void SaveWindow::advance_ends() {
  for (; saved_[saved_end_ % kSize]; ++saved_end_) {
    accepted_[saved_end_ % kSize] = saved_[saved_end_ % kSize] = false;
  }
  accepted_end_ = std::max(accepted_end_, saved_end_);
  while (contains(accepted_end_) && accepted_[accepted_end_ % kSize]) ++accepted_end_;
}

protocol::SaveProgress SaveWindow::get_progress() const {
  protocol::SaveProgress progress{saved_end_, accepted_end_, 0, saved_run_end_, saved_run_length_};
  if (refused_serial_ && can_accept(*refused_serial_)) progress.refused_serial = refused_serial_;
  for (uint32_t bit = 1; bit < 64 && accepted_end_ + bit <= highest_accepted_; ++bit) {
    progress.accepted_mask |= static_cast<uint64_t>(accepted_[(accepted_end_ + bit) % kSize])
                              << bit;
  }
  return progress;
}

}  // namespace cuckoo::mixer
