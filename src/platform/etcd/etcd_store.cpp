#include "platform/etcd/etcd_store.h"

#include "cluster/keys.h"

namespace cuckoo::etcd {
namespace {

using namespace cluster;
using enum Client::Idempotency;

/// For a watch that is behind, etcd reads the whole backlog while writes wait, sends 1,000
/// revisions of it, and repeats that after 100 ms. Under load, a watch with a longer backlog may
/// never catch up, so it ends once that backlog does not shrink.
constexpr Revision kMaxWatchBacklog = 4000;

/// etcd 3.4.23 skips a watch's compacted events without a notice while the stream's queue of at
/// least 128 responses is full. A response that etcd made after response N had arrived proves that
/// the queue is not full up to response N + kTrustedResponseCount.
class WatchQueueMonitor {
 public:
  explicit WatchQueueMonitor(KeyValueStore& store) : store_(store) {}

  /// Returns false if the queue may have been full just before this response.
  bool record_response(Revision header_revision) {
    const bool is_trusted = ++response_count_ <= proven_count_ + kTrustedResponseCount;
    if (probe_ && probe_->is_ready()) {
      const Result<RangePage> page = std::exchange(probe_, std::nullopt)->take_value();
      if (page) probed_revision_ = page->revision;
    }
    if (probed_revision_ && header_revision > *probed_revision_) {
      proven_count_ = probed_count_;
      probed_revision_.reset();
    }
    if (!probe_ && !probed_revision_ && response_count_ >= probed_count_ + kResponsesPerProbe) {
      probed_count_ = response_count_;
      probe_ = store_.get_range({.prefix = kClusterKey, .limit = 1});
    }
    return is_trusted;
  }

 private:
  static constexpr size_t kTrustedResponseCount = 120;
  static constexpr size_t kResponsesPerProbe = 50;

  KeyValueStore& store_;
  size_t response_count_ = 0;
  size_t proven_count_ = 0;
  /// Reads etcd's revision after `probed_count_` responses have arrived.
  std::optional<Future<Result<RangePage>>> probe_;
  size_t probed_count_ = 0;
  std::optional<Revision> probed_revision_;
};

KeyValue release_entry(wire::Entry& entry) {
  return {std::move(*entry.mutable_key()), std::move(*entry.mutable_value()), entry.mod_revision(),
          entry.lease_id()};
}

ReadBarrier::Header convert_header(const wire::Header& header) {
  return {header.member_id(), header.revision(), header.raft_term()};
}

/// Makes `request` select the keys that start with `prefix` and are not below `first_key`.
void select_range(std::string prefix, const std::string& first_key, auto& request) {
  const std::string unbounded(1, '\0');
  request.set_key(std::max({prefix, first_key, unbounded}));
  prefix.erase(prefix.find_last_not_of('\xff') + 1);
  if (!prefix.empty()) ++prefix.back();
  request.set_range_end(prefix.empty() ? unbounded : prefix);
}

}  // namespace

Future<Result<wire::RangeResponse>> EtcdStore::read_range(wire::RangeRequest request,
                                                          Duration timeout) {
  wire::RangeResponse response;
  Future<Status> outcome = barrier_.run_read(
      [&](Duration remaining) { return send_range(request, response, remaining); }, timeout);
  const Status status = co_await outcome;
  if (!status) co_return status.error();
  co_return std::move(response);
}

Future<Result<EtcdStore::Header>> EtcdStore::send_range(const wire::RangeRequest& request,
                                                        wire::RangeResponse& response,
                                                        Duration timeout) {
  auto reply =
      co_await client_.call<wire::RangeResponse>("KV/Range", request, kIdempotent, timeout);
  if (!reply) co_return reply.error();
  response = std::move(*reply);
  co_return convert_header(response.header());
}

// Deleting an absent key makes no revision, and etcd accepts it even above its quota.
Future<Result<EtcdStore::Header>> EtcdStore::send_barrier(Duration timeout) {
  wire::TxnRequest::Delete request;
  request.set_key(kKeyPrefix + "barrier");
  const auto reply =
      co_await client_.call<wire::DeleteResponse>("KV/DeleteRange", request, kIdempotent, timeout);
  if (!reply) co_return reply.error();
  co_return convert_header(reply->header());
}

Future<Result<KeyValue>> EtcdStore::get(std::string key) {
  return coalescer_.read_key(std::move(key));
}

Future<Result<KeyValue>> EtcdStore::read_key(std::string key, Duration timeout) {
  wire::RangeRequest request;
  request.set_key(key);
  auto response = co_await read_range(request, timeout);
  if (!response) co_return response.error();
  KeyValue entry{key};
  if (!response->entries().empty()) entry = release_entry(*response->mutable_entries(0));
  entry.read_revision = response->header().revision();
  co_return std::move(entry);
}

Future<Result<RangePage>> EtcdStore::get_range(RangeRequest request) {
  wire::RangeRequest range;
  select_range(request.prefix, request.start_after + '\0', range);
  range.set_limit(static_cast<int64_t>(request.limit));
  range.set_revision(request.revision);
  auto response = co_await read_range(range, kTimeout);
  if (!response) co_return response.error();
  // The header holds the newest revision, even if an older one was read.
  RangePage page{
      .has_more = response->has_more(),
      .revision = request.revision != 0 ? request.revision : response->header().revision()};
  for (wire::Entry& entry : *response->mutable_entries())
    page.entries.push_back(release_entry(entry));
  co_return std::move(page);
}

Future<Result<Revision>> EtcdStore::commit(Transaction transaction) {
  return batcher_.commit(std::move(transaction));
}

Future<Result<LeaseId>> EtcdStore::grant_lease(Duration time_to_live) {
  wire::LeaseGrantRequest request;
  request.set_time_to_live_s(std::chrono::ceil<std::chrono::seconds>(time_to_live).count());
  // A lease granted by a lost reply holds no key and expires.
  const auto lease =
      co_await client_.call<wire::LeaseResponse>("Lease/LeaseGrant", request, kIdempotent);
  if (!lease) co_return lease.error();
  co_return lease->id();
}

Future<Status> EtcdStore::renew_lease(LeaseId lease_id) {
  wire::LeaseKeepAliveRequest request;
  request.set_id(lease_id);
  const auto lease =
      co_await client_.call<wire::LeaseResponse>("Lease/LeaseKeepAlive", request, kIdempotent);
  if (!lease) co_return lease.error();
  if (lease->time_to_live_s() > 0) co_return Status();
  co_return Error{ErrorCode::kNotFound, "the lease has expired"};
}

Future<Status> EtcdStore::compact_history(Revision revision) {
  wire::CompactionRequest request;
  request.set_revision(revision);
  const auto reply = co_await client_.call<wire::Empty>("KV/Compact", request, kAtMostOnce);
  if (reply || reply.has_error(ErrorCode::kNotFound)) co_return Status();
  co_return reply.error();
}

Future<Error> EtcdStore::watch(std::string prefix, Revision after_revision, WatchHandler handler) {
  for (;;) {
    Error error = co_await follow_stream(prefix, after_revision, handler);
    if (error.code == ErrorCode::kConflict) continue;
    if (error.code != ErrorCode::kNotFound) error.code = ErrorCode::kUnavailable;
    co_return error;
  }
}

Future<Error> EtcdStore::follow_stream(const std::string& prefix, Revision& after_revision,
                                       const WatchHandler& handler) {
  wire::WatchRequest request;
  wire::WatchRequest::Create& create = *request.mutable_create();
  select_range(prefix, "", create);
  // Starts one revision early, because a watch that starts exactly at the compacted revision is
  // accepted and yet misses a deletion made in that revision.
  if (after_revision != kCurrentRevision)
    create.set_start_revision(std::max<Revision>(after_revision, 1));
  create.set_progress_notify(true);
  // The 1,000 revisions of one response can exceed the size limit of a gRPC message.
  create.set_fragment(true);
  const auto traffic = prefix == kRoomPrefix || prefix == kEventPrefix
                           ? Client::Traffic::kBulk
                           : Client::Traffic::kInteractive;
  Revision previous_backlog = std::numeric_limits<Revision>::max();
  WatchQueueMonitor queue_monitor(*this);
  std::vector<WatchEvent> fragment_events;
  Future<Error> end =
      client_.follow_watch(request, traffic, [&](wire::WatchResponse& response) -> Status {
        if (response.compact_revision() != 0) {
          return Error{ErrorCode::kNotFound, "the watched revision is compacted"};
        }
        if (response.canceled()) {
          return Error{ErrorCode::kUnavailable,
                       "etcd cancelled the watch: " + response.cancel_reason()};
        }
        for (wire::WatchResponse::Event& event : *response.mutable_events()) {
          if (event.entry().mod_revision() <= after_revision) continue;
          fragment_events.push_back({release_entry(*event.mutable_entry()),
                                     event.type() == wire::WatchResponse::Event::DELETE});
        }
        if (response.fragment()) return {};
        std::vector<WatchEvent> events = std::exchange(fragment_events, {});
        const bool is_adjacent = !events.empty() && events[0].entry.revision == after_revision + 1;
        if (!queue_monitor.record_response(response.header().revision()) && !is_adjacent)
          return Error{ErrorCode::kConflict, "the watch may have skipped events"};
        if (!events.empty()) {
          const Revision backlog = response.header().revision() - events.back().entry.revision;
          if (backlog >= std::exchange(previous_backlog, backlog) && backlog > kMaxWatchBacklog)
            return Error{ErrorCode::kNotFound, "the watch is too far behind"};
        }
        if (response.events().empty() && !response.created() &&
            response.header().revision() > after_revision)
          events.push_back({{.revision = response.header().revision()}});
        if (!events.empty() || (response.created() && after_revision == kCurrentRevision))
          handler(events);
        if (!events.empty()) after_revision = events.back().entry.revision;
        return {};
      });
  co_return co_await end;
}

}  // namespace cuckoo::etcd
