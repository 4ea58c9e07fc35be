#include "cluster/coordinator_roles.h"

#include <algorithm>

namespace cuckoo::cluster {
namespace {
/// A coordinator of an earlier protocol revision orders the others by their current registration.
constexpr uint32_t kFirstRegistrationRevision = 2;
}  // namespace

const std::vector<std::string>& CoordinatorRoles::list_indexers() {
  update_roles();
  return indexer_addresses_;
}

const std::vector<std::string>& CoordinatorRoles::list_relays() {
  update_roles();
  return relay_addresses_;
}

uint32_t CoordinatorRoles::get_min_protocol_revision() {
  update_roles();
  return min_protocol_revision_;
}

size_t CoordinatorRoles::count_coordinators() {
  update_roles();
  return coordinator_count_;
}

void CoordinatorRoles::update_roles() {
  if (std::exchange(directory_version_, directory_.get_version()) == directory_.get_version())
    return;
  std::vector<const pb::NodeRecord*> coordinators;
  min_protocol_revision_ = kProtocolRevision;
  for (const auto& [node_id, node] : directory_.get_nodes()) {
    if (node.role() != pb::NODE_ROLE_COORDINATOR) continue;
    min_protocol_revision_ = std::min(min_protocol_revision_, node.protocol_revision());
    coordinators.push_back(&node);
  }
  coordinator_count_ = coordinators.size();
  std::multimap<Revision, const pb::NodeRecord*> by_registration;
  for (const pb::NodeRecord* node : coordinators) {
    std::optional<Revision> revision = directory_.find_registration_revision(node->id());
    if (!revision || node->is_draining()) continue;
    if (min_protocol_revision_ >= kFirstRegistrationRevision &&
        node->first_registration_revision() != 0)
      revision = std::min(*revision, node->first_registration_revision());
    by_registration.emplace(*revision, node);
  }
  std::map<std::string_view, size_t> rack_sizes;
  std::multimap<size_t, const pb::NodeRecord*> by_rank_in_rack;
  for (const auto& [revision, node] : by_registration)
    by_rank_in_rack.emplace(rack_sizes[node->rack()]++, node);
  std::vector<std::string> addresses;
  for (const auto& [rank, node] : by_rank_in_rack) {
    if (addresses.size() < kIndexerCount + kRelayCount) addresses.push_back(node->rpc_address());
  }
  // The two sets overlap only if there are too few coordinators.
  const auto limit_count = [&](size_t count) {
    return static_cast<std::ptrdiff_t>(std::min(count, addresses.size()));
  };
  indexer_addresses_.assign(addresses.begin(), addresses.begin() + limit_count(kIndexerCount));
  relay_addresses_.assign(addresses.end() - limit_count(kRelayCount), addresses.end());
}

}  // namespace cuckoo::cluster
