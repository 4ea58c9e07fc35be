#include "mixer/failover/rack_tracker.h"

#include "cluster/keys.h"

namespace cuckoo::mixer {
namespace {
constexpr Duration kRosterCheckInterval = 10s;
}  // namespace

RackTracker::RackTracker(Environment environment, const cluster::NodeDirectory& directory)
    : environment_(environment), directory_(directory) {
  forget_retired_mixers();
}

void RackTracker::update_mixers() {
  dead_mixers_.merge(registered_mixers_);
  registered_mixers_.clear();
  racks_.clear();
  for (const auto& [node_id, node] : directory_.get_nodes()) {
    if (node.role() != pb::NODE_ROLE_MIXER) continue;
    dead_mixers_.erase(node_id);
    if (node.is_draining() || node.rack().empty()) continue;
    registered_mixers_.emplace_hint(registered_mixers_.end(), node_id, node.rack());
    ++racks_[node.rack()].registered_count;
  }
  has_racks_ = racks_.size() > 1 && registered_mixers_.size() > racks_.size();
  for (const auto& [node_id, rack] : dead_mixers_) ++racks_[rack].dead_count;
}

std::set<std::string> RackTracker::find_lost_racks(
    const std::set<std::string>& silent_racks) const {
  size_t max_size = 0;
  for (const auto& [name, rack] : racks_) max_size = std::max(max_size, rack.registered_count);
  std::set<std::string> lost_racks;
  for (const auto& [name, rack] : racks_) {
    const size_t size = rack.registered_count + rack.dead_count;
    if (size > 1 && 2 * size >= max_size &&
        (rack.dead_count > rack.registered_count || silent_racks.contains(name)))
      lost_racks.insert(name);
  }
  return lost_racks;
}

// Reads one key at a time, and only while a rack is lost, because every mixer does this.
Detached RackTracker::forget_retired_mixers() {
  for (std::string node_id;;) {
    co_await environment_.scheduler.sleep_for(kRosterCheckInterval);
    while (!find_lost_racks({}).empty()) {
      const auto next = dead_mixers_.upper_bound(node_id);
      node_id = (next != dead_mixers_.end() ? next : dead_mixers_.begin())->first;
      const std::string key = cluster::kRosterPrefix + node_id;
      const auto entry = co_await environment_.key_value_store.get(key);
      if (!entry || entry->revision != 0) break;
      dead_mixers_.erase(node_id);
      update_mixers();
    }
  }
}

}  // namespace cuckoo::mixer
