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
  void miss_callbacks(Duration duration) final { sound_card_.miss_callbacks(duration); }

 protected:
  /// Runs `callback` at `time`, unless the member has been destroyed.
  template <typename Callback>
  void schedule_at(Time time, Callback callback) {
    scheduler_.schedule_at(time, [weak_self = weak_from_this(), callback] {
      if (const auto self = weak_self.lock()) callback();
    });
  }
  [[nodiscard]] const SoundCard& get_sound_card() const { return sound_card_; }

 private:
  Scheduler& scheduler_;
  SoundCard sound_card_;
};

}  // namespace cuckoo::emulation
