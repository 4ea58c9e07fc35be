#include "harness/simulator/etcd.h"

#include <algorithm>

namespace cuckoo::simulator {
namespace {
constexpr Duration kTimerInterval = 100ms;
constexpr Duration kLeasePollInterval = 500ms;
constexpr Duration kCompactionInterval = 30s;
constexpr Duration kElectionTimeout = 1s;
/// How long a member keeps a request while it has no leader.
constexpr Duration kServerRequestTimeout = 7s;
constexpr Duration kWatchCheckInterval = 500ms;
/// Below Network::kRetransmissionLimit, so that a watch breaks before it can skip an event.
constexpr Duration kWatchTimeout = 3s;
size_t count_bytes(const auto& entry) { return entry.key.size() + entry.value.size(); }
Duration draw_commit_latency(Random& random) {
  return from_milliseconds(1 + 2 * random.draw_fraction());
}

}  // namespace

Etcd::Etcd(Network& network, size_t member_count)
    : network_(network),
      election_random_(network.get_world().create_random_stream("etcd elections")),
      timers_(network.get_world().create_process("etcd", {})),
      members_(member_count) {
  restart_all_members();
  leader_ = members_[election_random_.draw_index(member_count)];
  run_timers();
}

void Etcd::restart_member(size_t index) {
  if (members_[index] != nullptr && members_[index]->is_alive()) return;
  members_[index] = &network_.get_world().create_process("etcd-" + std::to_string(index), {});
}

void Etcd::kill_all_members() {
  for (Process* member : members_) member->kill();
}

void Etcd::restart_all_members() {
  for (size_t index = 0; index < members_.size(); ++index) restart_member(index);
}

void Etcd::lose_all_data() {
  kill_all_members();
  key_space_.erase_all();
  next_compaction_revision_ = 0;
  restart_all_members();
}

std::optional<size_t> Etcd::get_leader_index() const {
  if (!is_serving(*leader_)) return std::nullopt;
  return std::ranges::find(members_, leader_) - members_.begin();
}

size_t Etcd::count_watches(const std::string& client_host) const {
  return std::ranges::count_if(watches_, [&](const std::weak_ptr<Watch>& entry) {
    const auto watch = entry.lock();
    return watch && watch->client->get_host() == client_host;
  });
}

bool Etcd::are_connected(const Process& first, const Process& second) const {
  return first.is_running() && second.is_running() && network_.can_reach(first, second) &&
         network_.can_reach(second, first);
}

bool Etcd::has_majority(const Process& member) const {
  return 2 * std::ranges::count_if(
                 members_, [&](const Process* peer) { return are_connected(member, *peer); }) >
         std::ssize(members_);
}

bool Etcd::is_serving(const Process& member) const {
  return are_connected(member, *leader_) && has_majority(*leader_);
}

void Etcd::run_timers() {
  timers_.schedule_after(kTimerInterval, [this] { run_timers(); });
  if (!has_majority(*leader_)) return run_election();
  // A leader that was without a majority for an election timeout had stepped down.
  if (election_time_ && *election_time_ <= timers_.now()) {
    ++term_;
    key_space_.extend_all_leases(timers_.now() + kElectionTimeout);
  }
  election_time_.reset();
  const Duration serving_time = kTimerInterval * ++timer_count_;
  if (serving_time % kLeasePollInterval == 0s) key_space_.expire_leases(timers_.now());
  if (has_auto_compaction_ && serving_time % kCompactionInterval == 0s) {
    key_space_.compact_history(std::exchange(next_compaction_revision_, key_space_.get_revision()));
  }
  notify_watches();
}

void Etcd::run_election() {
  std::vector<Process*> candidates;
  std::ranges::copy_if(members_, std::back_inserter(candidates),
                       [&](const Process* member) { return has_majority(*member); });
  if (candidates.empty()) {
    election_time_ = Time::min();
  } else if (!election_time_ || election_time_ == Time::min()) {
    election_time_ =
        timers_.now() + kElectionTimeout + from_seconds(election_random_.draw_fraction());
  } else if (*election_time_ <= timers_.now()) {
    leader_ = candidates[election_random_.draw_index(candidates.size())];
  }
}

void Etcd::enqueue_request(Process& member, std::function<void()> execute) {
  if (service_time_ == Duration()) return execute();
  queue_end_time_ = std::max(queue_end_time_, timers_.now()) + service_time_;
  member.schedule_after(queue_end_time_ - timers_.now(), std::move(execute));
}

void Etcd::execute_request(Process& member, Request request) {
  if (!is_serving(member)) {
    if (member.now() >= request.deadline) {
      if (request.kind != RequestKind::kRead) return;
      // etcd fails the reads that wait when its leader changes.
      request.deadline = member.now() + kServerRequestTimeout;
      request.apply = std::exchange(request.refuse, nullptr);
      if (!request.apply) return;
    }
    member.schedule_after(kTimerInterval, [this, &member, request = std::move(request)]() mutable {
      execute_request(member, std::move(request));
    });
  } else if (request.kind == RequestKind::kWrite) {
    // A proposal outlives the member that made it. If the leader fails, it may have replicated.
    const Duration delay = commit_delay_ + draw_commit_latency(request.random);
    timers_.schedule_after(delay, [this, is_replicated = request.random.draw_index(2) == 0,
                                   apply = std::move(request.apply)] {
      if (has_majority(*leader_) || is_replicated) apply();
      notify_watches();
    });
  } else if (request.kind == RequestKind::kBarrier) {
    member.schedule_after(disk_delay_ + draw_commit_latency(request.random),
                          std::move(request.apply));
  } else if (request.kind == RequestKind::kRead && disk_delay_ > 0s) {
    const double factor = 0.5 + 1.5 * request.random.draw_fraction();
    member.schedule_after(from_seconds(factor * to_seconds(disk_delay_)), std::move(request.apply));
  } else {
    request.apply();
  }
}

void Etcd::notify_watches() {
  std::erase_if(watches_, [](const auto& watch) { return watch.expired(); });
  for (const auto& weak : watches_) {
    const auto watch = weak.lock();
    if (watch->sent_revision >= key_space_.get_revision() || !is_serving(*watch->member)) continue;
    const bool is_start = watch->sent_revision == cluster::KeyValueStore::kCurrentRevision;
    if (is_start) watch->sent_revision = key_space_.get_revision();
    auto events = key_space_.get_changes(watch->prefix, watch->sent_revision);
    watch->sent_revision = key_space_.get_revision();
    if (events && events->empty() && !is_start) continue;
    for (size_t index = 0; events && index < events->size(); ++index)
      network_.get_call_byte_count(*watch->client) += count_bytes((*events)[index].entry);
    network_.send_message(*watch->member, *watch->client, [weak, events = std::move(events)] {
      const auto receiver = weak.lock();
      if (!receiver || receiver->end.get_future().is_ready()) return;
      if (!events) return receiver->end.resolve(events.error());
      receiver->handler(*events);
    });
  }
}

template <typename T>
void EtcdClient::monitor_restart(size_t member_index, const Process& member,
                                 Promise<Result<T>> reply) {
  process_.schedule_after(kTimerInterval, [this, member_index, &member, reply] {
    if (reply.get_future().is_ready()) return;
    const Process& successor = etcd_.get_member(member_index);
    if (&successor == &member || !etcd_.are_connected(process_, successor))
      return monitor_restart(member_index, member, reply);
    reply.resolve(Error{ErrorCode::kUnknownOutcome, "connection reset"});
  });
}

template <typename T>
cluster::MemberSelector::Sender<T> EtcdClient::make_sender(
    Etcd::RequestKind kind, std::function<Result<T>(KeySpace&, Time)> apply) {
  using Response = std::pair<Result<T>, Header>;
  return [this, kind, apply = std::move(apply)](size_t member_index, Duration timeout) {
    open_connections(member_index);
    Process& member = etcd_.get_member(member_index);
    const auto serve = [&etcd = etcd_, &member, kind, apply, seed = random_()] {
      SeededRandom random(seed);
      const Promise<Result<Response>> promise;
      const Time deadline = member.now() + kServerRequestTimeout * random.draw_index(2);
      const Etcd::Request request{
          kind, deadline, random,
          [&etcd, promise, apply] {
            Result<T> result = apply(etcd.key_space_, etcd.timers_.now());
            const Header header{.revision = etcd.key_space_.get_revision(), .term = etcd.term_};
            promise.resolve(Response(std::move(result), header));
          },
          [promise] { promise.resolve(Error{ErrorCode::kUnknownOutcome, "leader changed"}); }};
      etcd.enqueue_request(member,
                           [&etcd, &member, request] { etcd.execute_request(member, request); });
      return promise.get_future();
    };
    const Promise<Result<T>> reply;
    etcd_.network_.call<Response>(process_, &member, timeout, serve)
        .then([this, member_index, reply](Result<Response> response) {
          if (!response) return reply.resolve(response.error());
          header_ = response->second;
          header_.member_id = member_index;
          selector_.record_term(member_index, header_.term);
          reply.resolve(std::move(response->first));
        });
    monitor_restart(member_index, member, reply);
    return reply.get_future();
  };
}

Future<Status> EtcdClient::send_probe(size_t member_index, Duration timeout) {
  return make_sender<Unit>(kRead, [](KeySpace&, Time) { return Status(); })(member_index, timeout);
}

EtcdClient::EtcdClient(Etcd& etcd, Process& process)
    : etcd_(etcd),
      process_(process),
      random_(etcd.network_.get_world().create_random_stream("etcd client " + process.get_host())),
      selector_(process, etcd.members_.size(), random_.draw_index(etcd.members_.size()),
                std::bind_front(&EtcdClient::send_probe, this)) {}

void EtcdClient::open_connections(size_t target_index) {
  const uint64_t number = last_connection_number_ + 1;
  for (size_t index = 0; index < connections_.size(); ++index) {
    const Process& member = etcd_.get_member(index);
    if (connections_[index].member == &member || !member.is_alive()) continue;
    if (index != target_index && !etcd_.are_connected(process_, member)) continue;
    connections_[index] = {&member, number};
    last_connection_number_ = number;
  }
}

std::vector<Future<Status>> EtcdClient::probe_connections(uint64_t max_number, Duration timeout) {
  std::vector<Future<Status>> probes;
  for (size_t index = 0; index < connections_.size(); ++index) {
    const auto [member, number] = connections_[index];
    if (member != nullptr && member->is_alive() && number <= max_number)
      probes.push_back(send_probe(index, timeout));
  }
  return probes;
}

template <typename T>
Future<Result<T>> EtcdClient::send_request(Etcd::RequestKind kind,
                                           std::function<Result<T>(KeySpace&, Time)> apply,
                                           Duration timeout) {
  using enum cluster::MemberSelector::Idempotency;
  return selector_.call<T>(make_sender(kind, std::move(apply)),
                           kind == Etcd::RequestKind::kWrite ? kAtMostOnce : kIdempotent, timeout);
}

template <typename T>
Future<Result<EtcdClient::Header>> EtcdClient::send_for_header(
    Etcd::RequestKind kind, std::function<Result<T>(KeySpace&, Time)> apply, Duration timeout,
    std::optional<T>* value) {
  auto reply = selector_.call<T>(make_sender(kind, std::move(apply)),
                                 cluster::MemberSelector::Idempotency::kIdempotent, timeout);
  Result<T> result = co_await reply;
  if (!result) co_return result.error();
  if (value != nullptr) *value = std::move(*result);
  co_return header_;
}

template <typename T>
Future<Result<T>> EtcdClient::send_read(std::function<Result<T>(KeySpace&, Time)> apply,
                                        Duration timeout) {
  if (!batching_) {
    auto reply = send_request<T>(Etcd::RequestKind::kRead, std::move(apply), timeout);
    co_return co_await reply;
  }
  std::optional<T> value;
  auto outcome = batching_->barrier.run_read(
      [&](Duration remaining) {
        return send_for_header<T>(Etcd::RequestKind::kRead, apply, remaining, &value);
      },
      timeout);
  const Status status = co_await outcome;
  if (!status) co_return status.error();
  co_return std::move(*value);
}

void EtcdClient::enable_batching(Duration linger, std::function<size_t()> count_nodes) {
  using BatchResult = cluster::CommitBatcher::BatchResult;
  selector_.set_node_counter(std::move(count_nodes));
  const auto send_batch = [this](const std::vector<cluster::Transaction>& batch, Duration timeout) {
    return send_request<BatchResult>(
        kWrite, [batch](KeySpace& keys, Time) { return keys.commit_batch(batch); }, timeout);
  };
  const auto send_barrier = [this](Duration timeout) {
    return send_for_header<Unit>(
        kBarrier, [](KeySpace&, Time) { return Status(); }, timeout, nullptr);
  };
  batching_ = std::make_unique<Batching>(
      cluster::CommitBatcher(process_, selector_, linger, send_batch),
      cluster::ReadCoalescer(process_, linger, std::bind_front(&EtcdClient::read_key, this)),
      cluster::ReadBarrier(process_, send_barrier));
}

Future<Result<EtcdClient::MemberStatus>> EtcdClient::read_member_status() {
  return send_request<MemberStatus>(kRead, [](KeySpace& keys, Time) {
    return MemberStatus{keys.get_revision(), keys.get_log_index()};
  });
}

Future<Result<cluster::KeyValue>> EtcdClient::get(std::string key) {
  return batching_ ? batching_->coalescer.read_key(std::move(key))
                   : read_key(std::move(key), kTimeout);
}

Future<Result<cluster::KeyValue>> EtcdClient::read_key(std::string key, Duration timeout) {
  return send_read<cluster::KeyValue>(
      [key = std::move(key), &byte_count = etcd_.network_.get_call_byte_count(process_)](
          KeySpace& keys, Time) {
        Result<cluster::KeyValue> entry = keys.get_entry(key);
        if (entry) byte_count += count_bytes(*entry);
        return entry;
      },
      timeout);
}

Future<Result<cluster::RangePage>> EtcdClient::get_range(cluster::RangeRequest request) {
  return send_read<cluster::RangePage>(
      [range = std::move(request), &byte_count = etcd_.network_.get_call_byte_count(process_)](
          KeySpace& keys, Time) {
        Result<cluster::RangePage> page = keys.get_range(range);
        if (!page) return page;
        for (const cluster::KeyValue& entry : page->entries) byte_count += count_bytes(entry);
        return page;
      },
      kTimeout);
}

Future<Result<cluster::Revision>> EtcdClient::commit(cluster::Transaction transaction) {
  for (const cluster::Transaction::Put& put : transaction.puts)
    etcd_.network_.get_call_byte_count(process_) += count_bytes(put);
  if (batching_) return batching_->batcher.commit(std::move(transaction));
  return send_request<cluster::Revision>(
      kWrite,
      [write = std::move(transaction)](KeySpace& keys, Time) { return keys.commit(write); });
}

Future<Result<cluster::LeaseId>> EtcdClient::grant_lease(Duration time_to_live) {
  return send_request<cluster::LeaseId>(
      kWrite, [=](KeySpace& keys, Time now) { return keys.grant_lease(now, time_to_live); });
}

Future<Status> EtcdClient::renew_lease(cluster::LeaseId lease_id) {
  return selector_.call_without_window<Unit>(make_sender<Unit>(
      kRenewal, [=](KeySpace& keys, Time now) { return keys.renew_lease(now, lease_id); }));
}

Future<Status> EtcdClient::compact_history(cluster::Revision revision) {
  return send_request<Unit>(kWrite, [revision](KeySpace& keys, Time) {
    keys.compact_history(revision);
    return Status();
  });
}

Future<Error> EtcdClient::watch(std::string prefix, cluster::Revision after_revision,
                                WatchHandler handler) {
  Process& member = etcd_.get_member(selector_.get_member_index());
  auto watch = std::make_shared<Etcd::Watch>(Etcd::Watch{&process_,
                                                         &member,
                                                         std::move(prefix),
                                                         after_revision,
                                                         std::move(handler),
                                                         {},
                                                         process_.now()});
  etcd_.network_.send_message(process_, member, [&etcd = etcd_, weak = std::weak_ptr(watch)] {
    etcd.watches_.push_back(weak);
    etcd.notify_watches();
  });
  monitor_watch(watch);
  auto outcome = selector_.make_abortable(watch->end.get_future());
  // Only the monitor's timer owns the watch, so killing the process destroys this coroutine.
  const std::weak_ptr<Etcd::Watch> weak_watch = std::exchange(watch, nullptr);
  const Status end = co_await outcome;
  if (const auto aborted = weak_watch.lock()) aborted->end.resolve(end);
  co_return end.error();
}

void EtcdClient::monitor_watch(const std::shared_ptr<Etcd::Watch>& watch) {
  process_.schedule_after(kWatchCheckInterval, [this, watch] {
    if (watch->end.get_future().is_ready()) return;
    if (process_.now() - watch->last_healthy_time > kWatchTimeout) {
      return watch->end.resolve(Error{ErrorCode::kUnavailable, "the etcd member has no leader"});
    }
    if (etcd_.are_connected(process_, *watch->member) && etcd_.is_serving(*watch->member)) {
      watch->last_healthy_time = process_.now();
    }
    monitor_watch(watch);
  });
}

}  // namespace cuckoo::simulator
