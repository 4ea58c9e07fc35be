#include "objects/backends/threaded_store.h"

#include <fmt/format.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <map>

namespace cuckoo::objects {
namespace {

class ThreadedStore final : public ObjectStore {
 public:
  ThreadedStore(platform::EventLoop& loop, size_t thread_count, Duration timeout,
                BlockingHandler handler)
      : loop_(loop), timeout_(timeout), handler_(std::move(handler)), threads_(thread_count) {}
  ~ThreadedStore() override { stop_source_.request_stop(); }

 private:
  struct Call {
    /// Stays on the event loop's thread.
    Promise<Result<Response>> promise;
    /// Set by whichever comes first: the thread that starts the call, or its timeout.
    std::shared_ptr<std::atomic_flag> is_claimed = std::make_shared<std::atomic_flag>();
  };

  Future<Result<Response>> send_request(Request request) override {
    const uint64_t call_id = ++last_call_id_;
    const Call& call = calls_[call_id];
    boost::asio::post(
        threads_, [this, call_id, is_claimed = call.is_claimed, request = std::move(request)] {
          if (is_claimed->test_and_set()) return;
          loop_.post_callback(
              [this, call_id, response = handler_(request, stop_source_.get_token())]() mutable {
                if (const auto entry = calls_.extract(call_id))
                  entry.mapped().promise.resolve(std::move(response));
              });
        });
    loop_.schedule_after(timeout_, [this, call_id] {
      const auto entry = calls_.extract(call_id);
      if (!entry) return;
      const bool has_started = entry.mapped().is_claimed->test_and_set();
      entry.mapped().promise.resolve(
          Error{has_started ? ErrorCode::kUnknownOutcome : ErrorCode::kUnavailable,
                fmt::format("the object store did not answer within {} s", to_seconds(timeout_))});
    });
    return call.promise.get_future();
  }

  platform::EventLoop& loop_;
  const Duration timeout_;
  const BlockingHandler handler_;
  uint64_t last_call_id_ = 0;
  std::map<uint64_t, Call> calls_;
  std::stop_source stop_source_;
  /// Last, so that it is joined first.
  boost::asio::thread_pool threads_;
};

}  // namespace

std::unique_ptr<ObjectStore> create_threaded_store(platform::EventLoop& loop, size_t thread_count,
                                                   Duration timeout, BlockingHandler handler) {
  return std::make_unique<ThreadedStore>(loop, thread_count, timeout, std::move(handler));
}

}  // namespace cuckoo::objects
