#pragma once

#include "base/frame.h"
#include "base/result.h"

namespace cuckoo::spool {

/// Learns what becomes of the recorded frames of one run of an app.
class FrameObserver {
 public:
  virtual ~FrameObserver() = default;
  /// Exactly one of these two follows for each frame. A frame is abandoned only if the servers
  /// refuse it for good. Neither follows for a refused frame that was captured while a mute was on
  /// its way to the connected client.
  virtual void on_frame_saved(Stamp /*stamp*/) {}
  virtual void on_frame_abandoned(Stamp /*stamp*/) {}
  /// The servers have saved the declaration of what the run captured for this take.
  virtual void on_take_declared(uint32_t /*take_number*/) {}
  /// The spool cannot write a take's frames, so a kill would lose them; or, with kNotFound, the
  /// servers do not find the take. Each at most once per take.
  virtual void on_spool_error(const Error& /*error*/) {}
};

}  // namespace cuckoo::spool
