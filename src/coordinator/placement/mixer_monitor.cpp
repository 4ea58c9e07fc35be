#include "coordinator/placement/mixer_monitor.h"

#include "cluster/aligned_delay.h"
#include "cluster/node_directory.pb.h"
#include "cluster/relay.h"
#include "mixer/failover/peer_set.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kDirectoryInterval = 100ms;
constexpr Duration kPollTimeout = 1s;
/// A poll may be unanswered for twice the last one's latency, within these bounds.
constexpr Duration kRelayProbeDelay = 300ms;
constexpr Duration kMaxRelayProbeDelay = 800ms;
constexpr Duration kRelayProbeTimeout = 200ms;
/// A mixer's neighbors on the ring already have connections to it.
constexpr size_t kRelayCandidateCount = 12;
constexpr Duration kMinPollInterval = 250ms;
/// Bounds one coordinator to 500 polls a second in a large cluster.
constexpr Duration kPollIntervalPerMixer = 2ms;
constexpr Duration kListTimeout = 500ms;
/// In each round, of the mixers of which the indexers report nothing. Only the indexers may be cut
/// off from them.
constexpr size_t kMaxUnlistedPolls = 4;
/// A mixer that is no longer polled stays silent for this long.
constexpr Duration kSilenceLifetime = 1s;
constexpr Duration kStartPollInterval = 10ms;

bool is_poll_running(const MixerMonitor::Mixer& mixer) {
  const auto trigger = mixer.poll_trigger.lock();
  return !trigger || trigger->get_future().is_ready();
}

void trigger_poll(const MixerMonitor::Mixer& mixer) {
  if (const auto trigger = mixer.poll_trigger.lock()) trigger->resolve({});
}

void replace_load(MixerMonitor::Mixer& mixer, std::optional<pb::MixerLoad> load, Time load_time) {
  if (load) {
    mixer.relay_address.clear();
    mixer.record_answer(load_time);
  }
  mixer.load = std::move(load);
  mixer.load_time = load_time;
  mixer.admitted_seats = 0;
  mixer.refused_seat_count = std::numeric_limits<uint32_t>::max();
}

}  // namespace

MixerMonitor::MixerMonitor(Environment environment, const cluster::NodeDirectory& directory,
                           const RoomIndex& index, IndexerClient& indexers)
    : environment_(environment), directory_(directory), index_(index), indexers_(indexers) {
  indexers.set_indexer_handler<pb::MixerLoadListRequest, pb::MixerLoadList>(
      [this](const auto&) { return make_ready_future(Result(list_loads())); });
  follow_directory();
  copy_loads();
}

std::shared_ptr<MixerMonitor::Mixer> MixerMonitor::find_mixer(const std::string& node_id) {
  const pb::NodeRecord* node = directory_.find_node(node_id);
  if (node == nullptr || node->role() != pb::NODE_ROLE_MIXER) {
    const auto entry = mixers_.find(node_id);
    return entry == mixers_.end() ? nullptr : entry->second;
  }
  std::shared_ptr<Mixer>& mixer = mixers_[node_id];
  if (!mixer || mixer->node.incarnation() != node->incarnation()) {
    mixer = std::make_shared<Mixer>(Mixer{*node, environment_.scheduler.now()});
    poll_mixer(mixer);
  }
  return mixer;
}

void MixerMonitor::request_poll(const std::string& node_id) {
  const std::shared_ptr<Mixer> mixer = find_mixer(node_id);
  if (mixer && mixer->poll_time <= environment_.scheduler.now() - kMinPollInterval)
    trigger_poll(*mixer);
}

bool MixerMonitor::is_reachable(const RoomIndex::Entry& room) const {
  const auto primary = mixers_.find(room.primary_node_id);
  return primary != mixers_.end() && primary->second->load && !room.lost_since;
}

Detached MixerMonitor::follow_directory() {
  for (;;) {
    add_registered_mixers();
    co_await environment_.scheduler.sleep_for(kDirectoryInterval);
  }
}

void MixerMonitor::add_registered_mixers() {
  if (std::exchange(directory_version_, directory_.get_version()) == directory_.get_version())
    return;
  size_t ring_index = 0;
  for (const pb::NodeRecord* node : mixer::arrange_ring(directory_.get_nodes()))
    find_mixer(node->id())->ring_index = ring_index++;
}

Detached MixerMonitor::poll_mixer(std::shared_ptr<Mixer> mixer) {
  const pb::MixerLoadRequest request;
  if (indexers_.can_delegate()) co_await await_poll(*mixer, true);
  for (;;) {
    find_relay(mixer);
    const Time start_time = environment_.scheduler.now();
    const Result<pb::MixerLoad> load = co_await environment_.transport.call<pb::MixerLoad>(
        mixer->node.rpc_address(), request, kPollTimeout);
    const auto entry = mixers_.find(mixer->node.id());
    if (entry == mixers_.end() || entry->second != mixer) co_return;
    if (!load && directory_.find_node(mixer->node.id()) == nullptr) {
      mixers_.erase(entry);
      co_return;
    }
    replace_load(*mixer, load ? std::optional(*load) : std::nullopt, environment_.scheduler.now());
    mixer->poll_time = mixer->load_time;
    if (load) mixer->poll_latency = mixer->poll_time - start_time;
    mixer->has_own_result = true;
    // A mixer that answers only through a relay needs the polls that keep that relay current.
    co_await await_poll(*mixer, indexers_.can_delegate() && mixer->relay_address.empty());
  }
}

Future<> MixerMonitor::await_poll(Mixer& mixer, bool is_suspended) {
  auto trigger = std::make_shared<Promise<>>();
  mixer.poll_trigger = trigger;
  Future<> next_poll = trigger->get_future();
  if (is_suspended) {
    suspended_polls_[mixer.node.id()] = std::move(trigger);
  } else {
    environment_.scheduler.schedule_after(
        cluster::get_aligned_delay(environment_.scheduler, get_poll_interval(),
                                   mixer.node.incarnation(), mixers_.size()),
        [trigger = std::move(trigger)] { trigger->resolve({}); });
  }
  return next_poll;
}

Detached MixerMonitor::find_relay(std::shared_ptr<Mixer> mixer) {
  const Time poll_time = environment_.scheduler.now();
  const auto has_answered = [&mixer, poll_time] {
    return mixer->load && mixer->load_time > poll_time;
  };
  co_await environment_.scheduler.sleep_for(
      std::clamp(2 * mixer->poll_latency, kRelayProbeDelay, kMaxRelayProbeDelay));
  if (has_answered()) co_return;
  const std::string address =
      mixer->relay_address.empty() ? draw_relay_address(*mixer) : mixer->relay_address;
  if (address.empty()) {
    mixer->is_silent = false;
    co_return;
  }
  const pb::PingRequest ping;
  auto relay_ping = environment_.transport.call<pb::PingRequest>(address, ping, kRelayProbeTimeout);
  const pb::RelayRequest request =
      cluster::make_relay_request(mixer->node.id(), ping.GetTypeName(), "", kRelayProbeTimeout);
  const auto reply =
      co_await environment_.transport.call<pb::PingRequest>(address, request, kRelayProbeTimeout);
  // If the relay does not answer either, this coordinator may be the one that is cut off.
  const Result<pb::PingRequest> relay_reply = co_await relay_ping;
  mixer->relay_address = reply && !has_answered() ? address : "";
  mixer->is_silent = !reply && relay_reply && mixer->answer_time <= poll_time;
}

std::string MixerMonitor::draw_relay_address(const Mixer& target) {
  std::vector<const Mixer*> relays;
  for (const auto& [node_id, mixer] : mixers_) {
    if (mixer->load && mixer.get() != &target) relays.push_back(mixer.get());
  }
  if (relays.empty()) return "";
  if (relays.size() > kRelayCandidateCount) {
    const auto get_ring_distance = [&](const Mixer* mixer) {
      const auto [first, last] = std::minmax(mixer->ring_index, target.ring_index);
      return std::min(last - first, first + mixers_.size() - last);
    };
    std::ranges::stable_sort(relays, {}, get_ring_distance);
    relays.resize(kRelayCandidateCount);
  }
  // The half that has answered last is the least likely to have failed together with `target`.
  std::ranges::stable_sort(relays, std::greater(), &Mixer::load_time);
  return relays[environment_.random.draw_index((relays.size() + 1) / 2)]->node.rpc_address();
}

Duration MixerMonitor::get_poll_interval() const {
  return std::max(kMinPollInterval, kPollIntervalPerMixer * std::ssize(mixers_));
}

pb::MixerLoadList MixerMonitor::list_loads() const {
  pb::MixerLoadList list;
  list.set_recorded_seats(get_recorded_seats());
  for (const auto& [node_id, mixer] : mixers_) {
    if (!mixer->load) continue;
    pb::MixerLoadList::Entry& entry = *list.add_entries();
    entry.set_node_id(node_id);
    entry.set_incarnation(mixer->node.incarnation());
    *entry.mutable_load() = *mixer->load;
    entry.set_age_ms((environment_.scheduler.now() - mixer->load_time) / 1ms);
  }
  return list;
}

Detached MixerMonitor::copy_loads() {
  for (;;) {
    co_await environment_.scheduler.sleep_for(is_loaded_ ? get_poll_interval()
                                                         : kStartPollInterval);
    if (!is_loaded_ && directory_.get_version() == 0) continue;
    add_registered_mixers();
    if (indexers_.can_delegate()) {
      co_await copy_load_lists();
    } else {
      for (const auto& [node_id, trigger] : std::exchange(suspended_polls_, {}))
        trigger->resolve({});
    }
    is_loaded_ = true;
  }
}

Future<> MixerMonitor::copy_load_lists() {
  std::set<std::string> unlisted_ids;
  for (const auto& [node_id, mixer] : mixers_)
    unlisted_ids.emplace_hint(unlisted_ids.end(), node_id);
  if (unlisted_ids.empty()) co_return Unit();
  const pb::MixerLoadListRequest request;
  const std::vector<std::string> addresses = indexers_.list_indexers();
  const Time request_time = environment_.scheduler.now();
  const auto list = co_await indexers_.call_indexer<pb::MixerLoadList>(request, kListTimeout);
  if (list) copy_load_list(*list, request_time, unlisted_ids);
  // A slow indexer causes no more requests. The next round asks another.
  std::vector<Future<Result<pb::MixerLoadList>>> replies;
  for (size_t index = 1; list && !unlisted_ids.empty() && index < addresses.size(); ++index) {
    replies.push_back(
        environment_.transport.call<pb::MixerLoadList>(addresses[index], request, kListTimeout));
  }
  for (auto& reply : replies) {
    const Result<pb::MixerLoadList> other_list = co_await reply;
    if (other_list) copy_load_list(*other_list, request_time, unlisted_ids);
  }
  handle_unlisted_mixers(unlisted_ids, static_cast<bool>(list));
  co_return Unit();
}

void MixerMonitor::copy_load_list(const pb::MixerLoadList& list, Time request_time,
                                  std::set<std::string>& unlisted_ids) {
  copied_recorded_seats_ = list.recorded_seats();
  for (const pb::MixerLoadList::Entry& entry : list.entries()) {
    const std::shared_ptr<Mixer> mixer = find_mixer(entry.node_id());
    if (!mixer || mixer->node.incarnation() != entry.incarnation() ||
        unlisted_ids.erase(entry.node_id()) == 0)
      continue;
    const Time load_time = request_time - entry.age_ms() * 1ms;
    // The load can be from before the mixer fell silent.
    if (!mixer->is_silent || load_time > mixer->poll_time) mixer->record_answer(load_time);
    if (mixer->has_own_result && !mixer->load) {
      // The mixer may be unreachable only from this coordinator.
      trigger_poll(*mixer);
    } else if (load_time > mixer->load_time && !is_poll_running(*mixer)) {
      replace_load(*mixer, entry.load(), load_time);
      mixer->has_own_result = false;
    }
  }
}

void MixerMonitor::handle_unlisted_mixers(const std::set<std::string>& node_ids, bool has_list) {
  std::vector<std::shared_ptr<Mixer>> mixers;
  for (const std::string& node_id : node_ids) {
    if (const auto entry = mixers_.find(node_id); entry != mixers_.end())
      mixers.push_back(entry->second);
  }
  std::ranges::shuffle(mixers, environment_.random);
  std::ranges::stable_partition(mixers, [has_list](const std::shared_ptr<Mixer>& mixer) {
    return has_list && mixer->has_own_result && mixer->load;
  });
  const Time now = environment_.scheduler.now();
  for (size_t index = 0; const std::shared_ptr<Mixer>& mixer : mixers) {
    if (index++ < kMaxUnlistedPolls) {
      trigger_poll(*mixer);
      continue;
    }
    if (is_poll_running(*mixer) || !mixer->relay_address.empty()) continue;
    if (mixer->poll_time < now - kSilenceLifetime) mixer->is_silent = false;
    if (!has_list) continue;
    if (mixer->load) mixer->has_own_result = false;
    mixer->load.reset();
    if (directory_.find_node(mixer->node.id()) == nullptr) {
      suspended_polls_.erase(mixer->node.id());
      mixers_.erase(mixer->node.id());
    }
  }
}

}  // namespace cuckoo::coordinator
