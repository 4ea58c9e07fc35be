#include "platform/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <map>

namespace cuckoo::platform {

namespace asio = boost::asio;

struct EventLoop::State {
  // One Asio timer serves all callbacks, so those with equal times run in the order scheduled.
  void arm_timer() {
    timer.expires_at(callbacks.begin()->first);
    timer.async_wait([this](const boost::system::error_code& error) {
      if (!error) run_due_callbacks();
    });
  }

  void run_due_callbacks() {
    is_running_callbacks = true;
    const Time now = read_monotonic_clock();
    // Bounded, so that a callback that reschedules itself in the past cannot starve the sockets.
    for (size_t count = callbacks.size(); count > 0 && callbacks.begin()->first <= now; --count) {
      callbacks.extract(callbacks.begin()).mapped()();
    }
    is_running_callbacks = false;
    if (!callbacks.empty()) arm_timer();
  }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  asio::steady_timer timer{context};
  asio::signal_set signals{context};
  std::function<void(int)> termination_handler;
  std::multimap<Time, std::function<void()>> callbacks;
  bool is_running_callbacks = false;
  bool is_stop_requested = false;
  bool has_received_hangup = false;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

EventLoop::~EventLoop() {
  // Destroying a callback can destroy a coroutine, whose local variables may schedule another.
  while (!state_->callbacks.empty()) state_->callbacks.extract(state_->callbacks.begin());
}

void EventLoop::schedule_at(Time time, std::function<void()> callback) {
  const auto entry = state_->callbacks.emplace(time, std::move(callback));
  if (entry == state_->callbacks.begin() && !state_->is_running_callbacks) state_->arm_timer();
}

void EventLoop::run() {
  while (!std::exchange(state_->is_stop_requested, false)) run_one_callback();
}

void EventLoop::run_one_callback() { state_->context.run_one(); }

void EventLoop::post_callback(std::function<void()> callback) {
  asio::post(state_->context, std::move(callback));
}

void EventLoop::stop() {
  post_callback([this] { state_->is_stop_requested = true; });
}

void EventLoop::set_termination_handler(std::function<void(int)> handler) {
  if (std::exchange(state_->termination_handler, std::move(handler))) return;
  state_->signals.add(SIGINT);
  state_->signals.add(SIGTERM);
  struct sigaction hangup_action = {};
  sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler != SIG_IGN) state_->signals.add(SIGHUP);
  wait_for_signal();
}

void EventLoop::wait_for_signal() {
  state_->signals.async_wait([this](const boost::system::error_code& error, int signal_number) {
    if (error) return;
    wait_for_signal();
    // A closed terminal sends one SIGHUP through the shell, and another when the shell exits.
    if (signal_number == SIGHUP && std::exchange(state_->has_received_hangup, true)) return;
    // A copy, because the handler may replace itself.
    const auto handler = state_->termination_handler;
    handler(signal_number);
  });
}

asio::io_context& EventLoop::get_io_context() { return state_->context; }

}  // namespace cuckoo::platform
