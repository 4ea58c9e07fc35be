#include "store/replica/etcd_witness.h"

#include "store/client/etcd_confirmation.h"

namespace cuckoo::store {
namespace {

constexpr Duration kOfferPollInterval = 100ms;
constexpr Duration kWitnessPollInterval = 50ms;

// The store's next report and the next write of its metadata record the revision, so a request adds
// no write to etcd or the disk.
Future<Result<pb::EtcdWitness>> get_witness(Replica& replica, pb::EtcdWitnessRequest request) {
  if (!replica.can_poll()) co_return make_no_map_error();
  const auto is_recorded = [&] {
    const pb::EtcdWitness& witness = replica.metadata.get_synced_identity().etcd_witness();
    return witness.incarnation_id() == request.incarnation_id() &&
           witness.own_key_revision() >= request.recorded_revision();
  };
  Scheduler& scheduler = replica.environment.scheduler;
  const Time deadline = scheduler.now() + kWitnessRecordTimeout;
  while (request.recorded_revision() != 0 && !is_recorded()) {
    if (scheduler.now() >= deadline)
      co_return Error{ErrorCode::kUnavailable, "the store has not recorded etcd's revision"};
    co_await scheduler.sleep_for(kWitnessPollInterval);
  }
  co_return replica.environment.etcd_guard.get_witness();
}

/// Returns false until the disk has recorded the incarnation that the offer names.
Future<bool> send_offer(Replica& replica, cluster::EtcdGuard::Collection collection) {
  cluster::EtcdGuard& guard = replica.environment.etcd_guard;
  const uint64_t min_incarnation = replica.metadata.promise_incarnation(
      std::max(collection.incarnation, guard.get_incarnation() + 1), collection.recovery_id);
  const pb::DiskIdentity& synced = replica.metadata.get_synced_identity();
  if (min_incarnation == 0 || synced.min_incarnation() < min_incarnation) co_return false;
  pb::RecoveryOffer offer;
  offer.set_min_incarnation(min_incarnation);
  const MapPointer& map = replica.placement.get_map();
  if (map && (!synced.is_empty() || replica.trust.has_pending_loss()))
    offer.set_map(map->SerializeAsString());
  const cluster::Transaction write{
      .conditions = {{cluster::kClusterKey, collection.revision}},
      .puts = {{kRecoveryOfferPrefix + replica.node_id, offer.SerializeAsString()}}};
  const Result<cluster::Revision> revision = co_await guard.get_unguarded_store().commit(write);
  co_return static_cast<bool>(revision);
}

}  // namespace

Detached serve_as_etcd_witness(Replica& replica) {
  const cluster::EtcdGuard& guard = replica.environment.etcd_guard;
  replica.environment.transport.set_handler<pb::EtcdWitnessRequest>(
      std::bind_front(get_witness, std::ref(replica)));
  for (std::optional<cluster::EtcdGuard::Collection> answered;;) {
    co_await replica.environment.scheduler.sleep_for(kOfferPollInterval);
    const std::optional<cluster::EtcdGuard::Collection> collection = guard.get_collection();
    bool is_answered = !collection || collection == answered;
    if (!is_answered) is_answered = co_await send_offer(replica, *collection);
    if (is_answered) answered = collection;
  }
}

}  // namespace cuckoo::store
