#include "archive/archiver_shares.h"

namespace cuckoo::archive {
namespace {

/// By node id, the decimal NodeRecord.incarnation of each coordinator that can archive.
const std::string kArchiverPrefix = cluster::kKeyPrefix + "archivers/";

}  // namespace

ArchiverShares::ArchiverShares(Environment environment, const cluster::NodeDirectory& directory)
    : environment_(environment),
      directory_(directory),
      mirror_(environment, kArchiverPrefix, [this](const std::vector<cluster::WatchEvent>& events) {
        for (const cluster::WatchEvent& event : events) {
          const std::string node_id = event.entry.key.substr(kArchiverPrefix.size());
          incarnations_[node_id] = event.entry.value;
          if (event.is_deleted) incarnations_.erase(node_id);
        }
      }) {}

bool ArchiverShares::is_listed(const pb::NodeRecord& node) const {
  const auto entry = incarnations_.find(node.id());
  return entry != incarnations_.end() && entry->second == std::to_string(node.incarnation());
}

Future<> ArchiverShares::publish_availability(bool is_available) {
  const pb::NodeRecord& self = directory_.get_self();
  if (self.role() != pb::NODE_ROLE_COORDINATOR || !directory_.is_connected() ||
      is_available == is_listed(self))
    co_return Unit();
  cluster::Transaction update;
  if (is_available) {
    update.puts.push_back({kArchiverPrefix + self.id(), std::to_string(self.incarnation())});
  } else {
    update.deletes.push_back(kArchiverPrefix + self.id());
  }
  for (const auto& [node_id, incarnation] : incarnations_) {
    if (!directory_.find_node(node_id) &&
        update.deletes.size() + 1 < cluster::Transaction::kMaxOperationCount)
      update.deletes.push_back(kArchiverPrefix + node_id);
  }
  std::ignore = co_await environment_.key_value_store.commit(std::move(update));
  co_return Unit();
}

std::vector<uint32_t> ArchiverShares::list_own_groups() const {
  if (directory_.get_self().role() != pb::NODE_ROLE_COORDINATOR) return {};
  // Otherwise a fault that they all have would give each of them every group.
  const bool counts_all = std::ranges::none_of(
      directory_.get_nodes(), [&](const auto& entry) { return is_listed(entry.second); });
  uint32_t archiver_count = 0;
  uint32_t own_index = 0;
  for (const auto& [node_id, node] : directory_.get_nodes()) {
    const bool is_self = node_id == directory_.get_self().id();
    if (is_self) own_index = archiver_count;
    if (node.role() == pb::NODE_ROLE_COORDINATOR && (counts_all || is_self || is_listed(node)))
      ++archiver_count;
  }
  std::vector<uint32_t> groups;
  for (uint32_t group_index = 0; group_index < store::kGroupCount; ++group_index) {
    if (group_index * archiver_count / store::kGroupCount == own_index)
      groups.push_back(group_index);
  }
  return groups;
}

}  // namespace cuckoo::archive
