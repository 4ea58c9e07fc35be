#pragma once

#include <boost/container/small_vector.hpp>

#include "emulation/link/link_model.h"
#include "harness/load/testbed.h"

namespace cuckoo::load {

/// One client's view of its host, which runs all of the client's work of a period at once, so that
/// its memory is loaded once. The client's clock still shows each timer's due time.
///
/// The emulated link hides this from the servers. The clock can run ahead of the host's by the
/// downlink's least delay, because no datagram that has yet to arrive is delivered sooner. It can
/// fall behind by part of the uplink's, because no datagram is due to leave sooner.
/// It must live for as long as `host` runs.
class BatchingHost final : public ClientHost {
 public:
  struct Window {
    Duration lookahead{};
    Duration lag{};
  };

  /// Returns nothing if the link's delays are too short for a gain, or depend on other clients.
  static std::optional<Window> plan_window(const emulation::LinkProfile& link);

  /// Without a `window`, it passes everything on to `host`.
  BatchingHost(ClientHost& host, std::optional<Window> window);

  Scheduler& get_scheduler() override { return host_.get_scheduler(); }
  http::Client& get_http_client() override { return host_.get_http_client(); }
  void post_callback(std::function<void()> callback) override {
    host_.post_callback(std::move(callback));
  }
  std::unique_ptr<DatagramSender> open_socket(const WorkingSet& working_set,
                                              DatagramHandler handler) override;
  Time get_client_time() override;
  void schedule_client_timer(TimerKind kind, Time time, std::function<void()> callback,
                             const WorkingSet& working_set) override;

  [[nodiscard]] bool has_batches() const { return window_.has_value(); }
  /// Adds what its own timers touch, or with `is_departure` those of departures.
  void list_working_set(WorkingSet& working_set, bool is_departure) const;

 private:
  struct Timer {
    Time time;
    std::function<void()> callback;
  };
  struct Arrival {
    Time time;
    SocketAddress source;
    uint16_t size = 0;
    uint32_t handler_index = 0;
  };

  /// Does nothing if the next batch is scheduled already.
  void start_batches();
  void run_batch();

  ClientHost& host_;
  std::optional<Window> window_;
  bool is_running_ = false;
  /// Every timer that was due by then has run.
  Time clock_ = Time::min();
  const WorkingSet* timer_set_ = &arrival_set_;
  /// The datagrams since the last batch, and their bytes in a row.
  boost::container::small_vector<Arrival, 3> arrivals_;
  std::vector<uint8_t> arrival_bytes_;
  boost::container::small_vector<DatagramHandler, 1> handlers_;
  /// Latest first.
  boost::container::small_vector<Timer, 8> timers_;
  WorkingSet arrival_set_;
};

}  // namespace cuckoo::load
