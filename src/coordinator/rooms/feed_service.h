#pragma once

#include "cluster/node_directory.h"
#include "coordinator/rooms/event_feed.h"
#include "coordinator/rooms/index_barrier.h"
#include "coordinator/status/node_roster.h"

namespace cuckoo::coordinator {

/// Serves the feed to clients and to other coordinators, only while it is known to be current.
/// Whenever the feed has restarted, it copies the earlier events from the other coordinators.
class FeedService {
 public:
  FeedService(Environment environment, const cluster::NodeDirectory& directory,
              const NodeRoster& roster, EventFeed& feed, IndexBarrier& barrier);

  /// Returns the events after `cursor` (default: now), and waits up to `wait` for the first. Fails
  /// with kConflict if events were dropped.
  Future<Result<api::EventPage>> read_events(std::optional<int64_t> cursor, size_t limit,
                                             Duration wait);

  /// True once another indexer can stop without the loss of an event.
  [[nodiscard]] bool has_earlier_events() const {
    return copied_generation_ != 0 && copied_generation_ == feed_.get_generation();
  }

 private:
  /// The feed's generation, and the revisions at which the coordinators have registered.
  using Sources = std::pair<uint64_t, std::vector<cluster::Revision>>;

  [[nodiscard]] Result<api::EventPage> make_page(int64_t cursor, size_t limit) const;
  Future<Result<pb::EventHistory>> serve_history(pb::EventHistoryRequest request);
  [[nodiscard]] Sources get_sources() const;
  [[nodiscard]] std::vector<pb::NodeRecord> list_uncopied_peers() const;
  Detached copy_history();
  Future<Status> copy_history_from(std::string address);
  /// While the watch has stopped, keeps a copy of the other indexers' new events, because they
  /// compact etcd's history of those.
  Detached copy_later_events();

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  const NodeRoster& roster_;
  EventFeed& feed_;
  IndexBarrier& barrier_;
  /// At the start of the last round in which every peer answered. Peers copy from each other, so
  /// one peer's answer does not hold while another is silent.
  Sources copied_sources_;
  uint64_t copied_generation_ = 0;
};

}  // namespace cuckoo::coordinator
