#pragma once

#include <bitset>

#include "base/prefetch.h"
#include "protocol/media_packets.h"

namespace cuckoo::mixer {

/// Which of a client's recorded frames this mixer holds, and which are saved. The window's size
/// bounds the mixer's memory: the client keeps later frames and resends them as the window moves.
class SaveWindow {
 public:
  /// The client no longer needs any serial below `first_unsaved_serial`. Returns how many
  /// of them were pending.
  uint32_t skip_to(uint32_t first_unsaved_serial);

  [[nodiscard]] bool can_accept(uint32_t serial) const {
    return contains(serial) && !accepted_[serial % kSize];
  }
  [[nodiscard]] bool is_pending(uint32_t serial) const {
    return contains(serial) && accepted_[serial % kSize] && !saved_[serial % kSize];
  }
  void mark_accepted(uint32_t serial);
  void mark_saved(uint32_t serial);
  /// Reported for as long as the client needs the serial.
  void mark_refused(uint32_t serial) { refused_serial_ = serial; }
  /// Makes the client resend the frames that are accepted but not saved.
  void discard_unsaved();

  [[nodiscard]] protocol::SaveProgress get_progress() const;
  /// Frames in the window that are accepted but not saved.
  [[nodiscard]] uint32_t get_pending_count() const { return pending_count_; }

  void prefetch_ends() const {
    prefetch_object(*(reinterpret_cast<const char*>(&accepted_) + accepted_end_ % kSize / 8));
    prefetch_object(*(reinterpret_cast<const char*>(&saved_) + saved_end_ % kSize / 8));
  }

 private:
  static constexpr uint32_t kSize = protocol::kSaveWindowFrames;

  [[nodiscard]] bool contains(uint32_t serial) const {
    return serial >= saved_end_ && serial - saved_end_ < kSize;
  }
  void advance_ends();

  uint32_t saved_end_ = 0;
  uint32_t accepted_end_ = 0;
  uint32_t highest_accepted_ = 0;
  uint32_t pending_count_ = 0;
  uint32_t saved_run_end_ = 0;
  uint8_t saved_run_length_ = 0;
  std::optional<uint32_t> refused_serial_;
  /// Indexed by serial modulo kSize.
  std::bitset<kSize> accepted_;
  std::bitset<kSize> saved_;
};

}  // namespace cuckoo::mixer
