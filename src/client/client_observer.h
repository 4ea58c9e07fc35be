#pragma once

#include <span>

#include "client/session/session.h"
#include "client/tick_range.h"

namespace cuckoo::client {

/// A frame that the session accepted and sent. Times are on the client's Scheduler clock.
struct CaptureReport {
  Tick tick = 0;
  Stamp stamp;
  ByteSpan payload;
  /// When the first sample was sung: before the device's input latency.
  Time sung_at;
  /// When sending was planned: within a block of the callback that delivered the last sample.
  Time ready_at;
  /// False if part of the frame is silence because the song clock jumped over it.
  bool is_complete = true;
  /// See session::CapturedFrame.
  ByteSpan reduced_payload;
  /// The sum of the device's input and output latency.
  Duration device_latency{};
  /// The first and the last of the device's input samples in the frame, as DeviceBlock::index.
  double first_input_index = 0;
  double last_input_index = 0;
  /// Around the newest jump of the device's timing, where the voice may be off the beat.
  TickRange unverified_ticks;
};

/// One period of playout. Ticks and stamps strictly increase.
struct PlayoutReport {
  Tick tick = 0;
  Stamp stamp;
  /// When the sample at the stamp's position is heard: after every buffer, the mixer's
  /// delay_samples and the device's output latency. Lag is heard_at - CaptureReport::sung_at.
  Time heard_at;
  /// The mix frame did not arrive in time. The next four fields are then zero.
  bool is_concealed = false;
  uint8_t mixed_seats = 0;
  uint8_t concealed_seats = 0;
  bool is_own_frame_mixed = false;
  uint64_t epoch = 0;
  /// `samples` starts this many samples before the stamp's position.
  int delay_samples = 0;
  /// How much longer a time stretch made this period. The splice is in its first 7.5 ms.
  int stretch_samples = 0;
  /// The decoded or concealed mix, without the backing track. Empty if the client does not decode.
  std::span<const float> samples;
};

/// Also receives every event of the session. Must not destroy the client.
class ClientObserver : public session::SessionObserver {
 public:
  /// Follows the frame's first on_frame_sending().
  virtual void on_frame_captured(const CaptureReport& /*report*/) {}
  /// Called once for a wrong sample rate, and with kDataLoss at the start of each run of missed
  /// frames. The session goes on, but it ends with such an error in place of success.
  virtual void on_device_error(const Error& /*error*/) {}
  /// Called on the audio thread, if there is one. The call can precede or follow `heard_at`.
  virtual void on_frame_played(const PlayoutReport& /*report*/) {}
};

}  // namespace cuckoo::client
