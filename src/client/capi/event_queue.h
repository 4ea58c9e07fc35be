#pragma once

#include <cuckoo/cuckoo.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "client/client_observer.h"
#include "client/spool/spool.h"

namespace cuckoo::capi {

CuckooResult get_result_code(const Status& status);

/// Turns the network thread's session events into the C API's events and status.
class EventQueue final : public client::ClientObserver {
 public:
  /// Any thread.
  std::optional<CuckooEvent> wait_for_event(Duration timeout);
  /// Any thread. Returns how the session ended, or nullopt after `timeout`.
  std::optional<Status> wait_for_end(Duration timeout);
  /// Any thread.
  Status get_device_status();
  /// Any thread. Returns the error of the last CUCKOO_EVENT_SPOOL_ERROR.
  Status get_spool_status();

  /// Network thread.
  [[nodiscard]] CuckooStatus make_status(const session::Session& session,
                                         const spool::SpoolStatus& spool_status,
                                         const session::AudioReport& audio_report, Time now) const;

 private:
  void on_joined(const pb::RoomState& state, const pb::Member& self) override;
  void on_room_event(const pb::RoomEvent& event, const pb::RoomState& state) override;
  void on_late_event(const pb::RoomEvent& event, Duration lateness) override;
  void on_clock_sample(const session::ClockSample& sample) override { clock_sample_ = sample; }
  void on_frame_abandoned(Stamp /*stamp*/) override { has_abandoned_frame_ = true; }
  void on_device_error(const Error& error) override;
  void on_spool_error(const Error& error) override;
  void on_ended(const Status& status) override;

  void push_event(const CuckooEvent& event);

  std::optional<session::ClockSample> clock_sample_;
  /// Of the state before the next event.
  uint32_t resume_frame_index_ = 0;
  bool has_abandoned_frame_ = false;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<CuckooEvent> events_;
  std::optional<Status> end_status_;
  Status device_status_;
  Status spool_status_;
};

}  // namespace cuckoo::capi
