#include "cluster/node_directory.h"

#include "base/log.h"
#include "base/text.h"
#include "cluster/aligned_delay.h"
#include "cluster/etcd_attestation.h"
#include "cluster/keys.h"
#include "cluster/member_selector.h"
#include "cluster/node_directory.pb.h"

namespace cuckoo::cluster {
namespace {
constexpr Duration kLeaseTimeToLive = 4s;
/// Outlasts the record of a dead predecessor whose write arrived late.
constexpr Duration kReplacementDelay = 2 * kLeaseTimeToLive;
constexpr Duration kRenewalRetryDelay = 62500us;
constexpr Duration kMaxRenewalLateness = 150ms;
/// Outlasts a change of etcd member, and the round in which a standby notices an overdue renewal.
constexpr Duration kWriteLossMargin = 400ms;

Duration get_renewal_interval(size_t node_count) {
  return 100ms + get_slow_call_threshold(node_count);
}

/// Outlasts a renewal interval and a change of etcd member.
Duration get_connection_timeout(size_t node_count) {
  return 200ms + 3 * get_slow_call_threshold(node_count);
}

/// Outlasts a renewal interval and a new registration. An etcd leader that resumes from a pause
/// revokes leases that its successor has been renewing (docs/etcd.md).
Duration get_removal_delay(size_t node_count) {
  return 400ms + 4 * get_slow_call_threshold(node_count);
}

}  // namespace

NodeDirectory::NodeDirectory(Environment environment, pb::NodeRecord self)
    : environment_(environment),
      self_(std::move(self)),
      mirror_(environment, kNodePrefix, std::bind_front(&NodeDirectory::apply_events, this)) {
  self_.set_incarnation(environment_.random());
  self_.set_protocol_revision(kProtocolRevision);
  nodes_[self_.id()] = self_;
  environment_.transport.set_handler<pb::PingRequest>([this](pb::PingRequest ping) {
    ping.set_incarnation(self_.incarnation());
    return make_ready_future(Result(ping));
  });
  serve_continuity_requests(environment_);
  maintain_registration();
}

const pb::NodeRecord& NodeDirectory::get_self() const { return self_; }

const std::map<std::string, pb::NodeRecord>& NodeDirectory::get_nodes() const { return nodes_; }

const pb::NodeRecord* NodeDirectory::find_node(const std::string& node_id) const {
  const auto found = nodes_.find(node_id);
  return found == nodes_.end() ? nullptr : &found->second;
}

std::optional<Revision> NodeDirectory::find_registration_revision(
    const std::string& node_id) const {
  const auto found = registration_revisions_.find(node_id);
  return found == registration_revisions_.end() ? std::nullopt : std::optional(found->second);
}

const std::string* NodeDirectory::find_last_rpc_address(const std::string& node_id) const {
  const auto found = last_rpc_addresses_.find(node_id);
  return found == last_rpc_addresses_.end() ? nullptr : &found->second;
}

bool NodeDirectory::is_connected() const {
  return mirror_.is_loaded() && environment_.scheduler.now() < connected_until_;
}

bool NodeDirectory::is_renewal_overdue() const {
  return !is_connected() ||
         environment_.scheduler.now() >=
             renewal_time_ + get_renewal_interval(nodes_.size()) + kMaxRenewalLateness;
}

// By then an outage of etcd has made every other node's renewal overdue too.
Time NodeDirectory::get_write_deadline(Time start_time) const {
  return std::min(connected_until_, std::max(start_time, renewal_time_) +
                                        get_renewal_interval(nodes_.size()) + kWriteLossMargin);
}

bool NodeDirectory::is_replaced() const {
  return is_connected() && has_registered_ && registered_record_ &&
         registered_record_->incarnation() != self_.incarnation() &&
         std::max({registered_record_time_, last_failure_time_, lease_grant_time_}) <
             environment_.scheduler.now() - kReplacementDelay;
}

void NodeDirectory::mark_draining() {
  self_.set_is_draining(true);
  nodes_[self_.id()] = self_;
  if (lease_id_ != 0 && is_record_stale()) publish_record();
}

Detached NodeDirectory::maintain_registration() {
  for (bool was_reachable = true;;) {
    const Status status = co_await refresh_lease();
    if (was_reachable && !status) log_warning("cannot renew the lease: {}", status.error().message);
    if (!was_reachable && status) log_info("renewed the lease");
    was_reachable = static_cast<bool>(status);
    if (status) {
      renewal_time_ = environment_.scheduler.now();
      connected_until_ = renewal_time_ + get_connection_timeout(nodes_.size());
      remove_unregistered_nodes();
      if (is_record_stale()) co_await publish_record();
    } else {
      last_failure_time_ = environment_.scheduler.now();
    }
    co_await environment_.scheduler.sleep_for(status ? get_renewal_delay() : kRenewalRetryDelay);
  }
}

// The delay restarts whenever this node could not have registered either.
void NodeDirectory::remove_unregistered_nodes() {
  const Time cutoff = environment_.scheduler.now() - get_removal_delay(nodes_.size());
  if (std::max(last_failure_time_, lease_grant_time_) > cutoff) return;
  std::erase_if(deletion_times_, [&](const auto& entry) {
    if (entry.second > cutoff) return false;
    nodes_.erase(entry.first);
    registration_revisions_.erase(entry.first);
    ++version_;
    return true;
  });
}

Duration NodeDirectory::get_renewal_delay() const {
  return get_aligned_delay(environment_.scheduler, get_renewal_interval(nodes_.size()),
                           self_.incarnation(), nodes_.size());
}

Future<Status> NodeDirectory::refresh_lease() {
  if (lease_id_ != 0) {
    const Status status = co_await environment_.key_value_store.renew_lease(lease_id_);
    if (!status.has_error(ErrorCode::kNotFound)) co_return status;
    lease_id_ = 0;
  }
  const Result<LeaseId> lease_id =
      co_await environment_.key_value_store.grant_lease(kLeaseTimeToLive);
  if (!lease_id) co_return lease_id.error();
  lease_id_ = *lease_id;
  lease_grant_time_ = environment_.scheduler.now();
  co_return Status();
}

// A new process replaces its predecessor's record. Afterwards it leaves another incarnation's
// record alone, so a paused process that resumes does not displace its replacement.
bool NodeDirectory::is_record_stale() const {
  if (!has_registered_ || !registered_record_) return true;
  return registered_record_->incarnation() == self_.incarnation() &&
         registered_record_->is_draining() != self_.is_draining();
}

Future<> NodeDirectory::publish_record() {
  Transaction transaction;
  transaction.puts.push_back({kNodePrefix + self_.id(), self_.SerializeAsString(), lease_id_});
  // After a long stall of etcd all nodes register again, and every coordinator watches the roster.
  const bool keeps_roster = roster_revision_ != 0 && !self_.is_draining();
  if (keeps_roster) {
    transaction.conditions.push_back({kRosterPrefix + self_.id(), roster_revision_});
  } else {
    transaction.puts.push_back({kRosterPrefix + self_.id(), self_.SerializeAsString()});
  }
  const Result<Revision> revision = co_await environment_.key_value_store.commit(transaction);
  if (revision) has_registered_ = true;
  if (revision && !keeps_roster) roster_revision_ = *revision;
  if (keeps_roster && revision.has_error(ErrorCode::kConflict)) {
    roster_revision_ = 0;
    co_await publish_record();
  }
  co_return Unit();
}

void NodeDirectory::apply_events(const std::vector<WatchEvent>& events) {
  ++version_;
  etcd_replacement_count_ += mirror_.is_replacement();
  if (mirror_.is_replacement()) self_.clear_first_registration_revision();
  for (const WatchEvent& event : events) {
    const std::string node_id = event.entry.key.substr(kNodePrefix.size());
    std::optional<pb::NodeRecord> record;
    if (!event.is_deleted && !record.emplace().ParseFromString(event.entry.value)) {
      log_error("etcd key {} holds a malformed node record", quote_text(event.entry.key));
      record.reset();
    }
    if (record && (node_id != self_.id() || record->incarnation() == self_.incarnation())) {
      registration_revisions_[node_id] = event.entry.revision;
    } else if (node_id == self_.id()) {
      registration_revisions_.erase(node_id);
    }
    if (node_id == self_.id()) {
      if (record && record->rpc_address() != self_.rpc_address()) {
        log_warning("node id {} is also registered at {}", node_id, record->rpc_address());
      }
      if (record && record->incarnation() == self_.incarnation() &&
          self_.first_registration_revision() == 0)
        self_.set_first_registration_revision(event.entry.revision);
      // CoordinatorRoles must read the same value on every node.
      nodes_[node_id].set_first_registration_revision(record ? record->first_registration_revision()
                                                             : 0);
      registered_record_ = record;
      registered_record_time_ = environment_.scheduler.now();
    } else if (record) {
      nodes_[node_id] = *record;
      last_rpc_addresses_[node_id] = record->rpc_address();
      deletion_times_.erase(node_id);
    } else {
      deletion_times_.try_emplace(node_id, environment_.scheduler.now());
    }
  }
}

}  // namespace cuckoo::cluster
