#include "coordinator/index/period_witnesses.h"

#include "cluster/etcd_attestation.h"
#include "coordinator/coordinator.pb.h"
#include "store/client/etcd_confirmation.h"

namespace cuckoo::coordinator {
namespace {

/// An indexer of an earlier protocol revision does not answer pb::EtcdConfirmationRequest.
constexpr uint32_t kDelegatedConfirmationRevision = 2;
constexpr Duration kIndexerConfirmationTimeout = 1s;
constexpr Duration kDirectoryLoadTimeout = 1s;
constexpr Duration kDirectoryLoadPollInterval = 5ms;
/// While their requests to the indexers fail, the other coordinators together ask all nodes once
/// in this time.
constexpr Duration kClusterFallbackInterval = 250ms;
/// Likewise between their further requests to the indexers.
constexpr Duration kClusterRetryInterval = 2ms;

}  // namespace

PeriodWitnesses::PeriodWitnesses(Environment environment, const cluster::NodeDirectory& directory,
                                 IndexerClient& indexers, store::StoreClient& store,
                                 cluster::EtcdConfirmation& confirmation)
    : environment_(environment),
      directory_(directory),
      indexers_(indexers),
      store_(store),
      confirmation_(confirmation) {
  environment.transport.set_handler<pb::EtcdConfirmationRequest>(
      [this](const auto&) { return answer_request(); });
}

Future<Status> PeriodWitnesses::ask_witnesses() {
  Scheduler& scheduler = environment_.scheduler;
  const Time load_deadline = scheduler.now() + kDirectoryLoadTimeout;
  while (directory_.get_version() == 0 && scheduler.now() < load_deadline)
    co_await scheduler.sleep_for(kDirectoryLoadPollInterval);
  const bool is_indexer =
      std::ranges::count(roles_.list_indexers(), directory_.get_self().rpc_address()) != 0;
  if (is_indexer || !indexers_.can_delegate() ||
      roles_.get_min_protocol_revision() < kDelegatedConfirmationRevision)
    co_return co_await ask_all_nodes();
  if (scheduler.now() < next_attempt_time_)
    co_await scheduler.sleep_for(next_attempt_time_ - scheduler.now());
  Status status = co_await ask_indexer();
  if (!status && may_ask_all_nodes()) status = co_await ask_all_nodes();
  if (status) fallback_time_.reset();
  if (!status) next_attempt_time_ = scheduler.now() + draw_delay(kClusterRetryInterval);
  co_return status;
}

Duration PeriodWitnesses::draw_delay(Duration cluster_interval) {
  const auto other_count = static_cast<double>(roles_.count_coordinators()) -
                           cluster::CoordinatorRoles::kIndexerCount - 1;
  return from_seconds(2 * to_seconds(cluster_interval) * std::max(other_count, 0.0) *
                      environment_.random.draw_fraction());
}

bool PeriodWitnesses::may_ask_all_nodes() {
  const Time now = environment_.scheduler.now();
  if (!fallback_time_) fallback_time_ = now + draw_delay(kClusterFallbackInterval);
  if (now < *fallback_time_) return false;
  fallback_time_ = now + draw_delay(kClusterFallbackInterval);
  return true;
}

Future<Status> PeriodWitnesses::ask_all_nodes() {
  const Status status = co_await store_.confirm_etcd();
  if (!status) co_return status;
  co_return co_await cluster::account_for_history(environment_, directory_.get_self());
}

// The indexer reads etcd within this coordinator's period, so no restore lies between the two
// periods. The stores show that both coordinators are connected to the same etcd.
Future<Status> PeriodWitnesses::ask_indexer() {
  const pb::EtcdConfirmationRequest request;
  const auto witness =
      co_await indexers_.call_indexer<pb::EtcdWitness>(request, kIndexerConfirmationTimeout);
  if (!witness) co_return witness.error();
  Future<Status> group_check =
      store::confirm_etcd_with_group(store_transport_.get_environment(), environment_.random());
  const Status status = co_await environment_.etcd_guard.verify_etcd(*witness);
  if (!status) co_return status;
  co_return co_await group_check;
}

Future<Result<pb::EtcdWitness>> PeriodWitnesses::answer_request() {
  // In this order, a caller that has to wait for the confirmation costs no read.
  Status status = co_await confirmation_.confirm_etcd();
  if (status) status = co_await environment_.etcd_guard.verify_etcd();
  if (status) status = co_await confirmation_.confirm_etcd();
  if (!status) co_return status.error();
  co_return environment_.etcd_guard.get_witness();
}

}  // namespace cuckoo::coordinator
