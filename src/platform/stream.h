#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/datagram.h"
#include "base/scheduler.h"
#include "platform/tls.h"

namespace cuckoo::platform {

/// A connected byte stream, held by shared_ptr. At most one read and one write may be pending.
/// Failures have the code kUnknownOutcome.
class Stream : public std::enable_shared_from_this<Stream> {
 public:
  explicit Stream(Scheduler& scheduler) : scheduler_(scheduler) {}
  virtual ~Stream() = default;

  /// Returns bytes that stay valid until the next read, or none at the end of the stream.
  virtual Future<Result<std::string_view>> read_some() = 0;
  virtual Future<Status> write_all(std::string bytes) = 0;
  /// Writes the concatenation of `parts`, which need not outlive the call.
  virtual Future<Status> write_parts(std::span<const std::string_view> parts);
  /// Makes pending and later operations fail. None of them resolves before close() returns.
  virtual void close() = 0;
  /// The same, and discards the bytes that are written and not sent yet.
  virtual void abort_connection() { close(); }
  /// The bytes that were written and that the peer has not acknowledged.
  virtual size_t get_send_queue_bytes() { return 0; }
  /// True if neither end has closed the stream and there is nothing to read.
  [[nodiscard]] virtual bool is_reusable() = 0;
  /// True if either end has closed the stream, even if there is input left to read.
  [[nodiscard]] virtual bool is_closed() = 0;
  [[nodiscard]] virtual SocketAddress get_remote_address() const = 0;

  /// Closes the stream at `deadline`, unless another call replaces the deadline first.
  void set_deadline(Time deadline);
  /// Like set_deadline(), but `timeout` starts again whenever the peer acknowledges sent bytes.
  void set_idle_timeout(Duration timeout);
  /// Bounds the memory that an untrusted peer can make the stream's read buffer take.
  void set_max_read_bytes(size_t byte_count) { max_read_bytes_ = byte_count; }

 protected:
  [[nodiscard]] size_t get_max_read_bytes() const { return max_read_bytes_; }
  [[nodiscard]] bool has_timed_out() const { return has_timed_out_; }

 private:
  void schedule_check(Time deadline);
  void check_deadline(Time timer_time);
  /// Returns false once the idle timeout has expired.
  bool sample_send_queue();

  /// A write's completion does not show progress: Linux wakes a writer only after a third of a
  /// send buffer of several megabytes has drained.
  struct IdleTimer {
    Duration sample_interval;
    int remaining_sample_count = 0;
    std::optional<size_t> send_queue_bytes;
  };

  Scheduler& scheduler_;
  Time deadline_ = Time::max();
  Time timer_time_ = Time::max();
  std::optional<IdleTimer> idle_timer_;
  bool has_timed_out_ = false;
  size_t max_read_bytes_ = 1 << 20;
};

using StreamPointer = std::shared_ptr<Stream>;

/// Opens outgoing streams.
class Connector {
 public:
  virtual ~Connector() = default;
  /// `address` is "HOST:PORT". A null `tls` gives plain TCP. Fails with kUnavailable.
  virtual Future<Result<StreamPointer>> connect(std::string address, TlsContext tls,
                                                Time deadline) = 0;
};

}  // namespace cuckoo::platform
