#include "cluster/etcd_attestation.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/log.h"
#include "cluster/feed_events.h"
#include "cluster/keys.h"
#include "protocol/instance_hash.h"

namespace cuckoo::cluster {
namespace {

constexpr Duration kAttestationInterval = 10s;
constexpr Duration kContinuityCallTimeout = 1s;
/// These are asked before all others: the attestation's writer, and those that registered first.
constexpr size_t kFirstAskedNodeCount = 8;

pb::EtcdAttestation parse_attestation(const KeyValue& entry) {
  pb::EtcdAttestation attestation;
  if (!attestation.ParseFromString(entry.value)) attestation.Clear();
  if (attestation.revision() == 0) attestation.set_revision(entry.revision);
  return attestation;
}

/// Replaces the attestation of `entry`, and commits `update` with it.
Future<Status> write_attestation(Environment environment, Revision replaced_revision,
                                 pb::EtcdAttestation attestation, Transaction update) {
  EtcdGuard& guard = environment.etcd_guard;
  // The index must not be recorded in a later incarnation, whose log can be shorter.
  guard.add_incarnation_condition(update);
  const auto member = co_await guard.get_continuity().get_connections().read_member_status();
  if (!member) co_return member.error();
  attestation.set_log_index(member->log_index);
  update.conditions.push_back({kAttestationKey, replaced_revision});
  update.puts.push_back({kAttestationKey, attestation.SerializeAsString()});
  const Result<Revision> revision = co_await environment.key_value_store.commit(update);
  co_return revision ? Status() : revision.error();
}

Future<Status> ask_for_continuity(Transport& transport, std::string address, Revision revision) {
  pb::EtcdContinuityRequest request;
  request.set_revision(revision);
  const auto reply =
      co_await transport.call<pb::EtcdContinuityRequest>(address, request, kContinuityCallTimeout);
  co_return reply ? Status() : reply.error();
}

/// True if a node has been connected to etcd since before the attested revision.
Future<Result<bool>> has_continuous_node(Environment environment, pb::EtcdAttestation attestation) {
  const Status own_status =
      co_await environment.etcd_guard.verify_continuity(attestation.revision());
  if (own_status) co_return true;
  const RangeRequest request{.prefix = kNodePrefix};
  Result<RangePage> page = co_await environment.key_value_store.get_range(request);
  if (!page) co_return page.error();
  std::ranges::stable_sort(page->entries, {}, &KeyValue::revision);
  std::vector<std::string> addresses{attestation.rpc_address()};
  for (const KeyValue& entry : page->entries) {
    pb::NodeRecord node;
    if (node.ParseFromString(entry.value)) addresses.push_back(node.rpc_address());
  }
  const std::span<const std::string> all_addresses = addresses;
  const size_t first_count = std::min(kFirstAskedNodeCount, addresses.size());
  const std::array rounds{all_addresses.first(first_count), all_addresses.subspan(first_count)};
  for (const std::span<const std::string> round : rounds) {
    std::vector<Future<Status>> answers;
    for (const std::string& address : round)
      answers.push_back(ask_for_continuity(environment.transport, address, attestation.revision()));
    Future<bool> answer = await_any_success(std::move(answers));
    const bool is_continuous = co_await answer;
    if (is_continuous) co_return true;
  }
  co_return false;
}

Future<Result<pb::EtcdContinuityRequest>> answer_continuity_request(
    EtcdGuard& guard, pb::EtcdContinuityRequest request) {
  const Status status = co_await guard.verify_continuity(request.revision());
  if (!status) co_return status.error();
  co_return request;
}

}  // namespace

Future<Status> verify_log_index(Environment environment) {
  EtcdGuard& guard = environment.etcd_guard;
  const Result<KeyValue> entry = co_await environment.key_value_store.get(kAttestationKey);
  if (!entry) co_return entry.error();
  if (entry->revision == 0) co_return Status();
  const uint64_t incarnation_id = guard.get_witness().incarnation_id();
  const auto member = co_await guard.get_continuity().get_connections().read_member_status();
  if (!member) co_return member.error();
  // Only a member that has applied the attestation must have the entries before it.
  if (member->revision < entry->revision || incarnation_id != guard.get_witness().incarnation_id())
    co_return Error{ErrorCode::kUnavailable, "the etcd member is behind"};
  const uint64_t min_log_index = parse_attestation(*entry).log_index();
  if (member->log_index >= min_log_index) co_return Status();
  guard.require_recovery(fmt::format("etcd is a backup: its Raft index is {}, and was {}",
                                     member->log_index, min_log_index));
  co_return co_await guard.verify_etcd();
}

Future<Status> account_for_history(Environment environment, pb::NodeRecord self) {
  for (;;) {
    const Result<KeyValue> entry = co_await environment.key_value_store.get(kAttestationKey);
    if (!entry) co_return entry.error();
    if (entry->revision != 0) {
      auto search = has_continuous_node(environment, parse_attestation(*entry));
      const Result<bool> is_continuous = co_await search;
      if (!is_continuous) co_return is_continuous.error();
      if (*is_continuous) co_return Status();
    }
    // In a new incarnation, no cursor is from before this event.
    Transaction update;
    const std::string occasion =
        fmt::format("{}/{}", environment.etcd_guard.get_continuity().get_period(), entry->revision);
    add_unverified_history_event(protocol::hash_instance(occasion, self.incarnation()),
                                 environment.scheduler.get_wall_time(), update);
    pb::EtcdAttestation attestation;
    attestation.set_rpc_address(self.rpc_address());
    const Status status =
        co_await write_attestation(environment, entry->revision, attestation, update);
    if (status && entry->revision != 0) {
      log_warning(
          "no node has stayed connected to etcd, so its last changes cannot be verified. If it was "
          "restored from a backup, run `cuckoo cluster recover --force` "
          "(docs/runbooks/etcd-lost.md)");
    }
    if (!status.has_error(ErrorCode::kConflict)) co_return status;
  }
}

Detached renew_attestation(EtcdConfirmation& confirmation, std::string rpc_address,
                           std::function<bool()> is_writer) {
  const Environment environment = confirmation.get_environment();
  for (;;) {
    co_await environment.scheduler.sleep_for(kAttestationInterval);
    if (!is_writer()) continue;
    const Result<KeyValue> entry = co_await confirmation.get(kAttestationKey);
    if (!entry || entry->revision == 0) continue;
    // Not the write's own revision, because the write can reach an etcd that has been restored
    // since the read.
    pb::EtcdAttestation attestation;
    attestation.set_revision(entry->revision);
    attestation.set_rpc_address(rpc_address);
    std::ignore = co_await write_attestation(environment, entry->revision, attestation, {});
  }
}

void serve_continuity_requests(Environment environment) {
  environment.transport.set_handler<pb::EtcdContinuityRequest>(
      std::bind_front(answer_continuity_request, std::ref(environment.etcd_guard)));
}

}  // namespace cuckoo::cluster
