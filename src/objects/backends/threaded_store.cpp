#include "objects/backends/threaded_store.h"

#include <fmt/format.h>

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
  ~ThreadedStore() override {
    for (const auto& [call_id, call] : calls_) call.progress->is_abandoned = true;
  }

 private:
  struct Call {
    /// Stays on the event loop's thread.
    Promise<Result<Response>> promise;
    /// Set by whichever comes first: the thread that starts the call, or its timeout.
    std::shared_ptr<std::atomic_flag> is_claimed = std::make_shared<std::atomic_flag>();
    std::shared_ptr<CallProgress> progress = std::make_shared<CallProgress>();
  };

  Future<Result<Response>> send_request(Request request) override {
    const uint64_t call_id = ++last_call_id_;
    const Call& call = calls_[call_id];
    boost::asio::post(threads_, [this, call_id, is_claimed = call.is_claimed,
                                 progress = call.progress, request = std::move(request)] {
      if (is_claimed->test_and_set()) return;
      Result<Response> response = handler_(request, *progress);
      if (progress->is_abandoned) return;
      loop_.post_callback([this, call_id, response = std::move(response)]() mutable {
        if (const auto entry = calls_.extract(call_id))
          entry.mapped().promise.resolve(std::move(response));
      });
    });
    schedule_timeout(call_id, 0);
    return call.promise.get_future();
  }

  void schedule_timeout(uint64_t call_id, uint64_t initial_byte_count) {
    loop_.schedule_after(timeout_, [this, call_id, initial_byte_count] {
      if (!calls_.contains(call_id)) return;
      CallProgress& progress = *calls_[call_id].progress;
      if (const uint64_t byte_count = progress.byte_count;
          byte_count >= initial_byte_count + kMinProgressBytes)
        return schedule_timeout(call_id, byte_count);
      progress.is_abandoned = true;
      const auto entry = calls_.extract(call_id);
      const bool has_started = entry.mapped().is_claimed->test_and_set();
      entry.mapped().promise.resolve(
          Error{has_started ? ErrorCode::kUnknownOutcome : ErrorCode::kUnavailable,
                fmt::format("the object store did not answer within {} s", to_seconds(timeout_))});
    });
  }

  platform::EventLoop& loop_;
  const Duration timeout_;
  const BlockingHandler handler_;
  uint64_t last_call_id_ = 0;
  std::map<uint64_t, Call> calls_;
  /// Last, so that it is joined first.
  boost::asio::thread_pool threads_;
};

}  // namespace

std::unique_ptr<ObjectStore> create_threaded_store(platform::EventLoop& loop, size_t thread_count,
                                                   Duration timeout, BlockingHandler handler) {
  return std::make_unique<ThreadedStore>(loop, thread_count, timeout, std::move(handler));
}

}  // namespace cuckoo::objects
