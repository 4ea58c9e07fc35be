#include "platform/name_resolution.h"

#include <netdb.h>

#include <map>
#include <mutex>

#include "platform/native_address.h"
#include "platform/parallel.h"

namespace cuckoo::platform {
namespace {

using HostAddresses = Result<std::vector<SocketAddress>>;

/// How long a caller waits for a lookup if it has the addresses of an earlier one.
constexpr Duration kRefreshTimeout = 200ms;
/// A pending lookup can be waiting for the DNS server of a network that the device has left.
constexpr Duration kLookupRetryInterval = 3s;
constexpr size_t kMaxPendingLookupsPerHost = 4;
constexpr Duration kMaxLookupPollInterval = 20ms;

/// The lookups of one name. Thread-safe. Callers poll it, so that no thread refers to their loop.
class HostEntry {
 public:
  /// Entries are never destroyed, because a lookup can still run while the process exits.
  static HostEntry& get_entry(const std::string& host) {
    struct Table {
      std::mutex mutex;
      std::map<std::string, HostEntry> entries;
    };
    static auto* const table = new Table;
    const std::scoped_lock lock(table->mutex);
    return table->entries[host];
  }

  /// Starts a lookup unless a recent one is pending. Returns the number of finished lookups.
  uint64_t request_lookup(const std::string& host, Time now) {
    const std::scoped_lock lock(mutex_);
    if (pending_count_ == kMaxPendingLookupsPerHost ||
        (pending_count_ != 0 && now < last_start_time_ + kLookupRetryInterval))
      return finished_count_;
    std::jthread thread = try_start_thread([this, host] { run_lookup(host); });
    if (!thread.joinable()) {
      failure_ = "cannot start a thread for name resolution";
      return finished_count_++;
    }
    thread.detach();
    ++pending_count_;
    last_start_time_ = now;
    return finished_count_;
  }

  /// Returns nothing while the caller should wait. `initial_count` is from request_lookup().
  std::optional<HostAddresses> poll_result(uint64_t initial_count, bool accepts_earlier_addresses) {
    const std::scoped_lock lock(mutex_);
    const bool has_finished = finished_count_ != initial_count;
    if (!addresses_.empty() && (has_finished || accepts_earlier_addresses)) return addresses_;
    if (has_finished) return Error{ErrorCode::kUnavailable, failure_};
    return std::nullopt;
  }

 private:
  void run_lookup(const std::string& host) {
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    addrinfo* results = nullptr;
    const int code = getaddrinfo(host.c_str(), nullptr, &hints, &results);
    std::vector<SocketAddress> addresses;
    for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
      NativeAddress native{};
      std::memcpy(&native, result->ai_addr, result->ai_addrlen);
      addresses.push_back(to_socket_address(native));
    }
    if (code == 0) freeaddrinfo(results);
    const std::scoped_lock lock(mutex_);
    if (code != 0) failure_ = gai_strerror(code);
    if (code == 0 || code == EAI_NONAME) addresses_ = std::move(addresses);
    --pending_count_;
    ++finished_count_;
  }

  std::mutex mutex_;
  std::vector<SocketAddress> addresses_;
  std::string failure_;
  size_t pending_count_ = 0;
  uint64_t finished_count_ = 0;
  Time last_start_time_;
};

}  // namespace

Future<HostAddresses> resolve_host(EventLoop& loop, std::string host, Time deadline) {
  HostEntry& entry = HostEntry::get_entry(host);
  const Time start_time = loop.now();
  const Time refresh_deadline = start_time + std::min(kRefreshTimeout, (deadline - start_time) / 2);
  const uint64_t initial_count = entry.request_lookup(host, start_time);
  for (Duration interval = 250us;; interval = std::min(2 * interval, kMaxLookupPollInterval)) {
    co_await loop.sleep_for(interval);
    const Time now = loop.now();
    if (auto result = entry.poll_result(initial_count, now >= refresh_deadline))
      co_return std::move(*result);
    if (now >= deadline) co_return Error{ErrorCode::kUnavailable, "name resolution timed out"};
  }
}

}  // namespace cuckoo::platform
