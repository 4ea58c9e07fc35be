#pragma once

#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <utility>

#include "base/result.h"

// Single-threaded futures for control-plane logic.
//
// A function that returns Future<T> starts at once and runs on whether or not its result is
// awaited, so starting several calls and then awaiting each runs them concurrently. A future has
// at most one consumer. When every copy of a Promise is destroyed unresolved, as happens when an
// event loop is destroyed, the coroutines waiting on it are destroyed without being resumed.
//
// Coroutines take parameters by value, except references to objects that live as long as the event
// loop runs. GCC 12 destroys lambdas and braced aggregates twice when they are temporaries inside a
// co_await expression (GCC bug 99576): name them in an earlier statement. For the same reason,
// store an awaited value in a variable instead of awaiting inside a condition.

namespace cuckoo {

template <typename T>
class Future;

namespace detail {
template <typename T>
struct FutureState {
  std::optional<T> value;
  std::coroutine_handle<> consumer;
  bool is_abandoned = false;
};
}  // namespace detail

/// The producing end of a Future. Copyable; the first resolve() wins.
template <typename T = Unit>
class Promise {
 public:
  [[nodiscard]] Future<T> get_future() const { return Future<T>(owner_->state); }

  void resolve(T value) const {
    const auto state = owner_->state;
    if (state->value) return;
    state->value.emplace(std::move(value));
    if (const auto consumer = std::exchange(state->consumer, nullptr)) consumer.resume();
  }

 private:
  struct Owner {
    std::shared_ptr<detail::FutureState<T>> state = std::make_shared<detail::FutureState<T>>();
    ~Owner() {
      state->is_abandoned = true;
      if (const auto consumer = std::exchange(state->consumer, nullptr)) consumer.destroy();
    }
  };
  std::shared_ptr<Owner> owner_ = std::make_shared<Owner>();
};

/// Return type of a coroutine that nobody waits for.
struct Detached {
  struct promise_type {
    Detached get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

template <typename T = Unit>
class Future {
 public:
  struct promise_type {
    // Not an aggregate, or GCC would initialize `promise` from the coroutine's parameters.
    promise_type() = default;
    Future get_return_object() { return promise.get_future(); }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_value(T value) { promise.resolve(std::move(value)); }
    void unhandled_exception() { std::terminate(); }
    Promise<T> promise;
  };

  explicit Future(std::shared_ptr<detail::FutureState<T>> state) : state_(std::move(state)) {}

  /// Calls `callback(T)` when the value is ready, which may be before then() returns.
  template <typename Callback>
  void then(Callback callback) {
    run_callback(*this, std::move(callback));
  }

  [[nodiscard]] bool is_ready() const { return state_->value.has_value(); }
  /// Requires is_ready().
  T take_value() { return std::move(state_->value.value()); }

  [[nodiscard]] bool await_ready() const { return is_ready(); }
  void await_suspend(std::coroutine_handle<> consumer) {
    if (state_->is_abandoned) {
      consumer.destroy();
    } else {
      state_->consumer = consumer;
    }
  }
  T await_resume() { return take_value(); }

 private:
  template <typename Callback>
  static Detached run_callback(Future future, Callback callback) {
    T value = co_await future;
    callback(std::move(value));
  }

  std::shared_ptr<detail::FutureState<T>> state_;
};

template <typename T>
Future<T> make_ready_future(T value) {
  co_return value;
}

}  // namespace cuckoo
