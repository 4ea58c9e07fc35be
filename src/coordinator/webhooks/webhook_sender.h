#pragma once

#include "base/metrics.h"
#include "cluster/etcd_confirmation.h"
#include "coordinator/events/event_feed.h"
#include "coordinator/webhooks/delivery_window.h"
#include "coordinator/webhooks/webhook_message.h"

namespace cuckoo::coordinator {

/// Delivers the feed's events to one endpoint, at least once. A room's event is sent only after the
/// receiver has acknowledged the room's earlier ones.
///
/// One indexer at a time runs a session: it rewrites the endpoint's cursor in etcd every second,
/// and another takes over once that has stopped. Overlapping sessions only cause duplicates,
/// because each starts from a cursor that has no unacknowledged event before it.
class WebhookSender {
 public:
  static constexpr Duration kTakeoverTimeout = 5s;
  /// A session that gets no response for this long ends, because another indexer may have a route.
  static constexpr Duration kNoResponseTimeout = 2min;
  static constexpr Duration kRequestTimeout = 15s;
  static constexpr Duration kMaxRetryDelay = 60s;
  static constexpr size_t kMinConcurrency = 4;
  static constexpr size_t kMaxConcurrency = 256;
  static constexpr size_t kMaxWindowEventCount = 50'000;

  /// Starts at once. Must live as long as the event loop runs.
  WebhookSender(cluster::EtcdConfirmation& confirmation, const cluster::NodeDirectory& directory,
                EventFeed& feed, WebhookEndpoint endpoint);
  WebhookSender(const WebhookSender&) = delete;

  void collect_metrics(Metrics& metrics) const;

 private:
  struct Session {
    void add_ready_room(RoomId room_id) {
      ready_rooms.emplace(window.get_first_event(room_id).revision, room_id);
    }

    std::string incarnation;
    DeliveryWindow window;
    /// No request starts after this, because another session may have begun.
    Time expiry_time;
    /// When the window last took a page of the feed.
    Time read_time;
    /// The rooms that have events, and neither a request in flight nor a retry delay. The oldest
    /// event goes first, so that a backlog reads each archived object once.
    std::set<std::pair<cluster::Revision, RoomId>> ready_rooms;
    /// Of the first event of a room.
    std::map<RoomId, int> failure_counts;
    size_t request_count = 0;
    size_t concurrency_limit = kMinConcurrency;
    /// When the first request since the last response failed.
    std::optional<Time> no_response_time;
    /// From a Retry-After header.
    Time resume_time;
    bool is_starting_requests = false;
    bool is_reporting_gap = false;
    /// When the report began.
    Time gap_time;
    /// The highest revision that was found lost during the report's current attempt.
    cluster::Revision lost_revision = 0;
    /// The receiver knows that the events up to this revision are lost.
    cluster::Revision reported_revision = 0;
    /// The objects that were lost after the window had read them. Each is one gap.
    std::set<std::string> lost_object_names;
  };
  using SessionPointer = std::shared_ptr<Session>;

  Detached follow_cursor();
  Future<> run_session(cluster::KeyValue entry);
  [[nodiscard]] pb::WebhookCursor make_initial_cursor(const cluster::KeyValue& entry) const;
  [[nodiscard]] bool is_current(const SessionPointer& session) const;
  Detached read_feed(SessionPointer session);
  /// Records that events up to `revision` are lost.
  static void record_gap(Session& session, cluster::Revision revision);
  void start_requests(const SessionPointer& session);
  Detached deliver_first_event(SessionPointer session, RoomId room_id);
  Detached report_gap(SessionPointer session);
  /// Resolves with true if the receiver has acknowledged `message`.
  Future<bool> send_message(SessionPointer session, WebhookMessage message);
  [[nodiscard]] Duration draw_retry_delay(int failure_count) const;

  cluster::EtcdConfirmation& confirmation_;
  Environment environment_;
  Scheduler& scheduler_ = environment_.scheduler;
  const cluster::NodeDirectory& directory_;
  EventFeed& feed_;
  const WebhookEndpoint endpoint_;
  SessionPointer session_;
  Time next_log_time_;
  uint64_t delivery_count_ = 0;
  uint64_t failure_count_ = 0;
  uint64_t gap_count_ = 0;
};

}  // namespace cuckoo::coordinator
