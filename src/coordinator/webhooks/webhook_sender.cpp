#include "coordinator/webhooks/webhook_sender.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/keys.h"
#include "protocol/api/target.h"

namespace cuckoo::coordinator {
namespace {

constexpr Duration kWebhookCursorInterval = 1s;
/// A failed request counts against the concurrency limit for this long, which bounds their rate.
constexpr Duration kMinWebhookRetryDelay = 1s;
constexpr uint32_t kMaxRetryAfterSeconds = 600;
constexpr Duration kWebhookLogInterval = 60s;
constexpr size_t kWebhookPageEventCount = 1000;
constexpr size_t kMaxDiscardedBodyBytes = 64 << 10;
constexpr Duration kDiscardTimeout = 1s;

bool is_overload_status(int status) { return status == 429 || (status >= 502 && status <= 504); }

/// Only the headers of a response count. A short body is read so that its connection can be reused;
/// any other closes the connection.
Future<> discard_body(const Scheduler& scheduler, http::BodyReader read_part) {
  const Time deadline = scheduler.now() + kDiscardTimeout;
  for (size_t byte_count = 0;
       read_part && byte_count < kMaxDiscardedBodyBytes && scheduler.now() < deadline;) {
    const Result<std::string> part = co_await read_part();
    if (!part || part->empty()) break;
    byte_count += part->size();
  }
  co_return Unit();
}

}  // namespace

WebhookSender::WebhookSender(cluster::EtcdConfirmation& confirmation,
                             const cluster::NodeDirectory& directory, EventFeed& feed,
                             WebhookEndpoint endpoint)
    : confirmation_(confirmation),
      environment_(confirmation.get_environment()),
      directory_(directory),
      feed_(feed),
      endpoint_(std::move(endpoint)) {
  follow_cursor();
}

Detached WebhookSender::follow_cursor() {
  cluster::Revision key_revision = 0;
  for (Time change_time = scheduler_.now();;) {
    co_await scheduler_.sleep_for(kWebhookCursorInterval);
    if (!feed_.is_loaded()) continue;
    const Result<cluster::KeyValue> entry =
        co_await environment_.key_value_store.get(cluster::kWebhookPrefix + endpoint_.name);
    if (!entry) continue;
    if (std::exchange(key_revision, entry->revision) != entry->revision)
      change_time = scheduler_.now();
    if (key_revision != 0 && scheduler_.now() < change_time + kTakeoverTimeout) continue;
    co_await run_session(*entry);
    if (!std::exchange(session_, nullptr)) continue;
    log_info("stopped sending the webhook {}", endpoint_.name);
    // So that another indexer is first.
    co_await scheduler_.sleep_for(2 * kWebhookCursorInterval);
  }
}

pb::WebhookCursor WebhookSender::make_initial_cursor(const cluster::KeyValue& entry) const {
  pb::WebhookCursor cursor;
  if (entry.revision != 0 && cursor.ParseFromString(entry.value)) return cursor;
  cursor.Clear();
  // A new endpoint gets the events since this coordinator started.
  cursor.set_revision(
      directory_.find_registration_revision(directory_.get_self().id()).value_or(0));
  // A recovery deletes the cursor, so a later incarnation cannot tell a new endpoint from an old.
  cursor.set_has_gap(entry.revision != 0 || environment_.etcd_guard.get_incarnation() > 1);
  return cursor;
}

Future<> WebhookSender::run_session(cluster::KeyValue entry) {
  const Status status = co_await feed_.await_current_copy();
  pb::WebhookCursor cursor = make_initial_cursor(entry);
  if (!status || cursor.revision() == 0) co_return Unit();
  const std::string incarnation = feed_.get_incarnation();
  for (cluster::Revision key_revision = entry.revision;;) {
    const Time expiry_time = scheduler_.now() + kTakeoverTimeout;
    const cluster::Transaction write{.conditions = {{entry.key, key_revision}},
                                     .puts = {{entry.key, cursor.SerializeAsString()}}};
    const Result<cluster::Revision> revision = co_await environment_.key_value_store.commit(write);
    if (!revision || incarnation != feed_.get_incarnation()) co_return Unit();
    key_revision = *revision;
    if (!session_) {
      log_info("sending the webhook {}", endpoint_.name);
      session_ = std::make_shared<Session>(Session{.incarnation = incarnation,
                                                   .window = {cursor, endpoint_.types},
                                                   .read_time = scheduler_.now()});
      read_feed(session_);
    }
    if (scheduler_.now() - session_->no_response_time.value_or(scheduler_.now()) >
        kNoResponseTimeout)
      co_return Unit();
    session_->expiry_time = expiry_time;
    start_requests(session_);
    co_await scheduler_.sleep_for(kWebhookCursorInterval);
    if (!is_current(session_) || feed_.is_behind()) co_return Unit();
    cursor = session_->window.make_cursor();
  }
}

bool WebhookSender::is_current(const SessionPointer& session) const {
  return session == session_ && session->incarnation == feed_.get_incarnation();
}

Detached WebhookSender::read_feed(SessionPointer session) {
  DeliveryWindow& window = session->window;
  while (is_current(session)) {
    if (window.get_event_count() >= kMaxWindowEventCount) {
      co_await scheduler_.sleep_for(100ms);
      continue;
    }
    const Result<EventFeed::BatchPage> page = co_await feed_.read_batches(
        window.get_read_revision(), kWebhookPageEventCount, kWebhookCursorInterval);
    const Status confirmation = co_await confirmation_.confirm_etcd();
    const bool is_usable = page && confirmation && is_current(session);
    if (is_usable) {
      if (page->is_gap) record_gap(*session, page->last_revision);
      for (const RoomId room_id : window.add_batches(page->content, page->last_revision))
        session->add_ready_room(room_id);
      session->read_time = scheduler_.now();
      start_requests(session);
    }
    // Also after a page, so that a backlog does not occupy the event loop.
    co_await scheduler_.sleep_for(is_usable ? 1ms : kMinWebhookRetryDelay);
  }
}

void WebhookSender::record_gap(Session& session, cluster::Revision revision) {
  if (revision <= session.reported_revision) return;
  session.window.has_gap = true;
  session.lost_revision = std::max(session.lost_revision, revision);
}

void WebhookSender::start_requests(const SessionPointer& session) {
  const Time now = scheduler_.now();
  if (!is_current(session) || now >= session->expiry_time || now < session->resume_time) return;
  // A delivery that does not suspend ends inside this loop.
  if (std::exchange(session->is_starting_requests, true)) return;
  while (!session->window.has_gap && !session->ready_rooms.empty() &&
         session->request_count < session->concurrency_limit) {
    const RoomId room_id =
        session->ready_rooms.extract(session->ready_rooms.begin()).value().second;
    deliver_first_event(session, room_id);
  }
  session->is_starting_requests = false;
  if (session->window.has_gap && !session->is_reporting_gap) report_gap(session);
}

Detached WebhookSender::deliver_first_event(SessionPointer session, RoomId room_id) {
  ++session->request_count;
  const DeliveryWindow::Position position = session->window.get_first_event(room_id);
  const Result<pb::EventBatch> batch =
      co_await feed_.read_batch(position.revision, position.batch_id);
  if (!is_current(session)) co_return;
  bool is_finished = batch.has_error(ErrorCode::kNotFound);
  if (is_finished) {
    const pb::EventObject* object = feed_.find_object(position.revision - 1);
    if (object == nullptr || session->lost_object_names.insert(object->name()).second)
      record_gap(*session, position.revision);
  }
  if (batch) {
    const WebhookMessage message = make_event_message(
        session->incarnation, *batch, position.event_index, scheduler_.get_wall_time());
    is_finished = co_await send_message(session, message);
  }
  if (is_finished) {
    session->failure_counts.erase(room_id);
    if (session->window.remove_first_event(room_id)) session->add_ready_room(room_id);
  } else {
    const Duration retry_delay = draw_retry_delay(++session->failure_counts[room_id]);
    scheduler_.schedule_after(retry_delay, [this, session, room_id] {
      // Behind the other rooms, which rejected events must not starve.
      session->ready_rooms.emplace(session->window.get_read_revision(), room_id);
      start_requests(session);
    });
    co_await scheduler_.sleep_for(kMinWebhookRetryDelay);
  }
  --session->request_count;
  start_requests(session);
}

// Each attempt has a new id, because it also reports what was lost since the last.
Detached WebhookSender::report_gap(SessionPointer session) {
  session->is_reporting_gap = true;
  session->gap_time = scheduler_.now();
  ++gap_count_;
  log_error("the webhook {} has missed events that are no longer retained", endpoint_.name);
  for (int failure_count = 1; is_current(session) && session->window.has_gap; ++failure_count) {
    const cluster::Revision oldest_revision = feed_.get_oldest_revision();
    session->lost_revision = 0;
    const WebhookMessage message =
        make_gap_message(environment_.random(), scheduler_.get_wall_time());
    const bool is_acknowledged = co_await send_message(session, message);
    if (is_acknowledged) {
      session->reported_revision = oldest_revision;
      session->window.has_gap = session->lost_revision > oldest_revision;
    } else {
      co_await scheduler_.sleep_for(
          std::max(draw_retry_delay(failure_count), session->resume_time - scheduler_.now()));
    }
  }
  session->is_reporting_gap = false;
  start_requests(session);
}

Future<bool> WebhookSender::send_message(SessionPointer session, WebhookMessage message) {
  const http::Request request =
      make_webhook_request(endpoint_, std::move(message), scheduler_.get_wall_time());
  Result<http::Response> response = co_await endpoint_.client->open_stream(
      endpoint_.origin, request, kRequestTimeout, kDiscardTimeout);
  if (response) co_await discard_body(scheduler_, std::exchange(response->body_reader, nullptr));
  if (response) session->no_response_time.reset();
  if (!response && !session->no_response_time) session->no_response_time = scheduler_.now();
  size_t& limit = session->concurrency_limit;
  if (response && response->status / 100 == 2) {
    ++delivery_count_;
    limit = std::min(limit + 1, kMaxConcurrency);
    co_return true;
  }
  ++failure_count_;
  const bool is_overloaded = !response || is_overload_status(response->status);
  limit = std::max(is_overloaded ? limit / 2 : limit - 1, kMinConcurrency);
  if (response && is_overloaded) {
    const auto seconds =
        api::parse_number<uint32_t>(http::get_header(response->headers, "retry-after"));
    if (seconds)
      session->resume_time = scheduler_.now() + std::min(*seconds, kMaxRetryAfterSeconds) * 1s;
  }
  if (scheduler_.now() >= next_log_time_) {
    next_log_time_ = scheduler_.now() + kWebhookLogInterval;
    log_warning(
        "the webhook {} failed, and is retried: {}", endpoint_.name,
        response ? fmt::format("HTTP status {}", response->status) : response.error().message);
  }
  co_return false;
}

Duration WebhookSender::draw_retry_delay(int failure_count) const {
  const Duration max_delay =
      std::min(kMinWebhookRetryDelay * (1 << std::min(failure_count, 16)), kMaxRetryDelay);
  return from_seconds(to_seconds(max_delay) * (1 + environment_.random.draw_fraction()) / 2);
}

void WebhookSender::collect_metrics(Metrics& metrics) const {
  Duration lag{};
  if (session_) {
    lag = scheduler_.now() - session_->read_time - kWebhookCursorInterval;
    if (const auto unix_ms = session_->window.find_oldest_unix_ms())
      lag = std::max<Duration>(lag, scheduler_.get_wall_time() - WallTime(*unix_ms * 1ms));
    if (session_->is_reporting_gap) lag = std::max(lag, scheduler_.now() - session_->gap_time);
  }
  const auto add_metric = [&](const std::string& name, const char* help, double value) {
    metrics.push_back({"cuckoo_webhook_" + name, help, value, {{"endpoint", endpoint_.name}}});
  };
  add_metric("sender", "1 if this coordinator sends to the endpoint", session_ ? 1 : 0);
  add_metric("lag_seconds", "Age of the oldest unacknowledged event; 0 except on the sender",
             to_seconds(std::max(lag, Duration())));
  add_metric("deliveries_total", "Acknowledged requests", static_cast<double>(delivery_count_));
  add_metric("failures_total", "Requests without a 2xx response",
             static_cast<double>(failure_count_));
  add_metric("gaps_total", "Times that events were lost before their delivery",
             static_cast<double>(gap_count_));
}

}  // namespace cuckoo::coordinator
