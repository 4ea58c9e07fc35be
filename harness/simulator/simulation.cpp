#include "harness/simulator/simulation.h"

#include "base/check.h"
#include "cluster/cluster_record.h"
#include "cluster/keys.h"

namespace cuckoo::simulator {

void Simulation::start_new_incarnation() {
  KeySpace& key_space = etcd.get_key_space();
  const auto page = key_space.get_range({.prefix = cluster::kKeyPrefix, .limit = SIZE_MAX});
  for (const cluster::KeyValue& entry : page->entries) {
    if (entry.key != cluster::kClusterKey) CUCKOO_CHECK(key_space.commit({.deletes = {entry.key}}));
  }
  SeededRandom random(cluster_id << 32 | ++incarnation);
  CUCKOO_CHECK(key_space.commit(
      cluster::make_record_update(cluster::make_cluster_record(cluster_id, incarnation, random),
                                  key_space.get_entry(cluster::kClusterKey).revision)));
}

}  // namespace cuckoo::simulator
