#pragma once

#include "platform/event_loop.h"

namespace cuckoo::capi {

/// Lets an audio callback wake an event loop. Posting to the loop would allocate and lock.
class WakeupPipe {
 public:
  /// `handler` runs on `loop` after one or more calls of wake_loop().
  WakeupPipe(platform::EventLoop& loop, std::function<void()> handler);
  ~WakeupPipe();

  /// One non-blocking write(2).
  void wake_loop() const;

 private:
  struct Ends;
  void wait_for_wakeup();

  std::function<void()> handler_;
  std::unique_ptr<Ends> ends_;
};

}  // namespace cuckoo::capi
