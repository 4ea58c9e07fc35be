#pragma once

#include <memory>

#include "base/datagram.h"
#include "base/http/http.h"
#include "base/scheduler.h"
#include "base/working_set.h"
#include "emulation/link/packet_pool.h"
#include "harness/load/cluster.h"

namespace cuckoo::load {

/// One event loop of the load generator. All hosts of a testbed read the same, true, clock.
class ClientHost {
 public:
  /// `arrival_time` is when the datagram reached the socket, which can be before the call.
  using DatagramHandler =
      std::function<void(Time arrival_time, const SocketAddress& source, ByteSpan datagram)>;

  enum class TimerKind {
    kInternal,   ///< No server can tell when it really runs.
    kDeparture,  ///< Sends a datagram, so it has to run on time.
  };

  virtual ~ClientHost() = default;
  virtual Scheduler& get_scheduler() = 0;
  virtual http::Client& get_http_client() = 0;
  /// `handler` touches `working_set`. The socket must not be destroyed from within a handler.
  virtual std::unique_ptr<DatagramSender> open_socket(const WorkingSet& working_set,
                                                      DatagramHandler handler) = 0;
  /// Runs `callback` on this host. The only function that other threads may call.
  virtual void post_callback(std::function<void()> callback) = 0;

  /// True if it pays to give its clients a BatchingHost.
  [[nodiscard]] virtual bool prefers_batches() const { return false; }

  /// The client clock. During a client's internal timer it shows when that timer was due, even if
  /// the host runs it later. It never goes back, and is never ahead of the true clock.
  virtual Time get_client_time() { return get_scheduler().now(); }
  virtual void schedule_client_timer(TimerKind /*kind*/, Time time, std::function<void()> callback,
                                     const WorkingSet& /*working_set*/) {
    get_scheduler().schedule_at(time, std::move(callback));
  }

  /// For the emulated links of this host's clients.
  emulation::PacketPool& get_packet_pool() { return packet_pool_; }

 private:
  emulation::PacketPool packet_pool_;
};

/// Where a workload runs: on real threads and processes, or in the simulator.
class Testbed {
 public:
  virtual ~Testbed() = default;
  [[nodiscard]] virtual bool is_simulated() const = 0;
  virtual Cluster& get_cluster() = 0;

  /// Injects the faults. It runs on the calling thread, inside run_until().
  virtual ClientHost& get_control_host() = 0;
  /// Returns false if a client host gave up first.
  virtual bool run_until(const std::function<bool()>& condition) = 0;

  /// Starts enough hosts for `client_count` clients, which will record about `frame_count` frames.
  virtual std::vector<ClientHost*> start_client_hosts(size_t client_count, size_t frame_count) = 0;
  /// Afterwards no callback of a client host runs. Returns the hosts' own failures.
  virtual std::vector<std::string> stop_client_hosts() = 0;
};

}  // namespace cuckoo::load
