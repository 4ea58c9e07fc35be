#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "base/future.h"

namespace cuckoo::coordinator {

/// Returns true once nobody waits for a result. Called on the event loop.
using AbandonmentCheck = std::function<bool()>;

/// Lets concurrent requests for one key share one rendering.
template <typename T>
class SharedRenderings {
 public:
  /// It gets a check that is true if every request for its key was abandoned before it ended.
  using Render = std::function<Future<Result<T>>(AbandonmentCheck)>;

  /// `keep_result` gets each value before its requests do, unless the rendering was cancelled.
  explicit SharedRenderings(std::function<void(const std::string&, const T&)> keep_result)
      : keep_result_(std::move(keep_result)) {}

  Future<Result<T>> join_or_render(const std::string& key, AbandonmentCheck is_abandoned,
                                   const Render& render) {
    std::shared_ptr<Rendering>& slot = renderings_[key];
    if (!slot || slot->is_cancelled) slot = std::make_shared<Rendering>();
    const std::shared_ptr<Rendering> rendering = slot;
    Future<Result<T>> future =
        rendering->waiters.emplace_back(Waiter{std::move(is_abandoned)}).promise.get_future();
    if (rendering->waiters.size() == 1) {
      // A worker can destroy the check, but not the waiters, which belong to the event loop.
      render([weak_rendering = std::weak_ptr(rendering)] {
        const auto unfinished = weak_rendering.lock();
        return unfinished && unfinished->cancel_if_abandoned();
      }).then(std::bind_front(&SharedRenderings::finish_rendering, this, key, rendering));
    }
    return future;
  }

 private:
  struct Waiter {
    AbandonmentCheck is_abandoned;
    Promise<Result<T>> promise;
  };

  struct Rendering {
    bool cancel_if_abandoned() {
      is_cancelled |=
          std::ranges::all_of(waiters, [](const Waiter& waiter) { return waiter.is_abandoned(); });
      return is_cancelled;
    }

    std::vector<Waiter> waiters;
    bool is_cancelled = false;
  };

  void finish_rendering(const std::string& key, const std::shared_ptr<Rendering>& rendering,
                        const Result<T>& result) {
    if (const auto slot = renderings_.find(key);
        slot != renderings_.end() && slot->second == rendering)
      renderings_.erase(slot);
    if (result && !rendering->is_cancelled) keep_result_(key, *result);
    for (const Waiter& waiter : rendering->waiters) waiter.promise.resolve(result);
  }

  std::function<void(const std::string&, const T&)> keep_result_;
  std::map<std::string, std::shared_ptr<Rendering>> renderings_;
};

}  // namespace cuckoo::coordinator
