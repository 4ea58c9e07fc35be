#include "coordinator/rooms/etcd_confirmation.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kConnectionPollInterval = 100ms;
}  // namespace

EtcdConfirmation::EtcdConfirmation(Environment environment, const cluster::NodeDirectory& directory,
                                   store::StoreClient& store)
    : environment_(environment), directory_(directory), store_(store) {
  monitor_connection();
}

Detached EtcdConfirmation::monitor_connection() {
  for (;;) {
    co_await environment_.scheduler.sleep_for(kConnectionPollInterval);
    if (!directory_.is_connected()) {
      ++disconnection_count_;
    } else if (waiters_.empty()) {
      confirm_etcd();
    }
  }
}

Future<Status> EtcdConfirmation::confirm_etcd() {
  if (is_confirmed()) return make_ready_future(Status());
  Future<Status> outcome = waiters_.emplace_back().get_future();
  if (waiters_.size() == 1) run_confirmation();
  return outcome;
}

Detached EtcdConfirmation::run_confirmation() {
  const uint64_t disconnection_count = disconnection_count_;
  Status status = co_await store_.confirm_etcd();
  if (status) {
    confirmed_count_ = disconnection_count;
  } else {
    status = Error{ErrorCode::kUnavailable, status.error().message};
  }
  for (const Promise<Status>& waiter : std::exchange(waiters_, {})) waiter.resolve(status);
}

Future<Result<cluster::KeyValue>> EtcdConfirmation::get(std::string key) {
  Future<Status> confirmation = confirm_etcd();
  Future<Result<cluster::KeyValue>> entry = etcd_.get(std::move(key));
  const Status status = co_await confirmation;
  if (!status) co_return status.error();
  co_return co_await entry;
}

}  // namespace cuckoo::coordinator
