#pragma once

#include "emulation/virtual_member.h"

namespace cuckoo::emulation {

/// What both kinds of VirtualMember share: the sound card and its timer.
class ClockedMember : public VirtualMember, public std::enable_shared_from_this<ClockedMember> {
 public:
  ClockedMember(Scheduler& scheduler, const SoundCardOptions& options)
      : scheduler_(scheduler), sound_card_(options, scheduler.now()) {}

  void change_latency(client::DeviceLatency latency, Duration report_delay) final {
    sound_card_.change_latency(latency, scheduler_.now() + report_delay);
  }

  /// Calls process_block() when the block that contains `sample_index` is due.
  void schedule_block(int64_t sample_index) {
    scheduler_.schedule_at(sound_card_.get_block(sample_index).callback_time,
                           [weak_self = weak_from_this(), sample_index] {
                             if (const auto self = weak_self.lock()) {
                               self->process_block(self->sound_card_.get_block(sample_index));
                             }
                           });
  }

 protected:
  virtual void process_block(const client::DeviceBlock& block) = 0;
  [[nodiscard]] const SoundCard& get_sound_card() const { return sound_card_; }

 private:
  Scheduler& scheduler_;
  SoundCard sound_card_;
};

}  // namespace cuckoo::emulation
