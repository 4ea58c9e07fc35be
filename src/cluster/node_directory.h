#pragma once

#include <map>

#include "cluster/environment.h"
#include "cluster/prefix_mirror.h"
#include "protocol/records.pb.h"

namespace cuckoo::cluster {

/// Counts the additions to kProtocolVersion that a node may use only once the others have them, as
/// after a rolling upgrade. 1: EventSegment.relayed_batches. 2: MixProposal,
/// TakeAnnotations.generation_nonces, songs whose parts are named per addition, and
/// NodeRecord.first_registration_revision.
inline constexpr uint32_t kProtocolRevision = 2;

/// Keeps this node registered under a lease, and mirrors the registered nodes. A node that loses
/// its lease stays listed for long enough to register again, and while etcd is unreachable.
class NodeDirectory {
 public:
  /// Fills in self.incarnation and starts at once.
  NodeDirectory(Environment environment, pb::NodeRecord self);

  [[nodiscard]] const pb::NodeRecord& get_self() const;
  /// By node id, this node included.
  [[nodiscard]] const std::map<std::string, pb::NodeRecord>& get_nodes() const;
  [[nodiscard]] const pb::NodeRecord* find_node(const std::string& node_id) const;
  /// Also knows nodes whose lease has expired, which may be cut off only from etcd.
  [[nodiscard]] const std::string* find_last_rpc_address(const std::string& node_id) const;
  /// Time since this node registered, or did so again after its lease had expired.
  [[nodiscard]] Duration get_lease_age() const {
    return environment_.scheduler.now() - lease_grant_time_;
  }
  /// Returns the revision of the node's record. For this node, that of its current incarnation.
  [[nodiscard]] std::optional<Revision> find_registration_revision(
      const std::string& node_id) const;
  /// Rises whenever get_nodes() may have changed in etcd.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  /// Rises whenever a new incarnation of the cluster has begun.
  [[nodiscard]] uint64_t get_etcd_replacement_count() const { return etcd_replacement_count_; }
  /// True if the nodes are loaded and the lease was renewed within the last 650 ms, or up to 2 s in
  /// a large cluster.
  [[nodiscard]] bool is_connected() const;
  /// True unless the node is connected, and its next renewal is at most 150 ms late.
  [[nodiscard]] bool is_renewal_overdue() const;
  /// When is_connected() becomes false, unless the lease is renewed.
  [[nodiscard]] Time get_connection_deadline() const { return connected_until_; }
  /// When a write that has been unanswered since `start_time` shows that etcd is lost, unless the
  /// lease is renewed. In a large cluster that can be earlier than get_connection_deadline().
  [[nodiscard]] Time get_write_deadline(Time start_time) const;
  [[nodiscard]] bool has_registered() const { return has_registered_; }
  /// True if another running process has been registered under this node's id for several seconds.
  [[nodiscard]] bool is_replaced() const;
  /// Publishes is_draining.
  void mark_draining();

 private:
  Detached maintain_registration();
  [[nodiscard]] Duration get_renewal_delay() const;
  Future<Status> refresh_lease();
  Future<> publish_record();
  void remove_unregistered_nodes();
  [[nodiscard]] bool is_record_stale() const;
  void apply_events(const std::vector<WatchEvent>& events);

  Environment environment_;
  pb::NodeRecord self_;
  std::map<std::string, pb::NodeRecord> nodes_;
  std::map<std::string, Revision> registration_revisions_;
  std::map<std::string, std::string> last_rpc_addresses_;
  /// Of the listed nodes whose record is deleted.
  std::map<std::string, Time> deletion_times_;
  /// What etcd holds under this node's id.
  std::optional<pb::NodeRecord> registered_record_;
  Time registered_record_time_;
  /// Of this node's last write of its roster key.
  Revision roster_revision_ = 0;
  uint64_t version_ = 0;
  uint64_t etcd_replacement_count_ = 0;
  LeaseId lease_id_ = 0;
  Time lease_grant_time_ = environment_.scheduler.now();
  Time renewal_time_ = Time::min();
  Time connected_until_ = Time::min();
  Time last_failure_time_ = Time::min();
  bool has_registered_ = false;
  PrefixMirror mirror_;
};

}  // namespace cuckoo::cluster
