#pragma once

#include "cluster/etcd_confirmation.h"
#include "coordinator/index/indexer_client.h"
#include "store/client/store_client.h"
#include "store/client/store_transport.h"

namespace cuckoo::coordinator {

/// Asks other nodes whether etcd is a backup, for this coordinator's cluster::EtcdConfirmation. An
/// indexer asks every store, and every node for the history. Another coordinator asks an indexer
/// and one placement group, so a new period costs no call per pair of nodes (docs/etcd.md).
class PeriodWitnesses {
 public:
  /// Makes this coordinator answer the others from `confirmation`.
  PeriodWitnesses(Environment environment, const cluster::NodeDirectory& directory,
                  IndexerClient& indexers, store::StoreClient& store,
                  cluster::EtcdConfirmation& confirmation);

  /// Confirms the current period, unless that ends during the call.
  Future<Status> ask_witnesses();

 private:
  Future<Status> ask_all_nodes();
  Future<Status> ask_indexer();
  Future<Result<pb::EtcdWitness>> answer_request();
  /// Returns a random delay whose mean is `cluster_interval` for each other delegating coordinator.
  Duration draw_delay(Duration cluster_interval);
  /// Called after a failure of ask_indexer(). True for a constant number of coordinators a second.
  bool may_ask_all_nodes();

  Environment environment_;
  store::StoreTransport store_transport_{environment_};
  const cluster::NodeDirectory& directory_;
  cluster::CoordinatorRoles roles_{directory_};
  IndexerClient& indexers_;
  store::StoreClient& store_;
  cluster::EtcdConfirmation& confirmation_;
  /// When may_ask_all_nodes() is next true. Empty until an attempt fails.
  std::optional<Time> fallback_time_;
  /// An attempt that follows a failed one waits until then.
  Time next_attempt_time_ = Time::min();
};

}  // namespace cuckoo::coordinator
