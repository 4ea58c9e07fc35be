#include "coordinator/placement/mixer_monitor.h"

#include "cluster/aligned_delay.h"
#include "cluster/node_directory.pb.h"
#include "cluster/relay.h"
#include "mixer/failover/peer_set.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kDirectoryInterval = 100ms;
constexpr Duration kPollTimeout = 1s;
constexpr Duration kRelayProbeDelay = 300ms;
constexpr Duration kRelayProbeTimeout = 200ms;
constexpr Duration kMinPollInterval = 250ms;
/// Bounds one coordinator to 500 polls a second in a large cluster.
constexpr Duration kPollIntervalPerMixer = 2ms;

void replace_load(MixerMonitor::Mixer& mixer, std::optional<pb::MixerLoad> load, Time load_time) {
  if (load) {
    mixer.relay_address.clear();
    mixer.is_silent = false;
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
  if (!mixer || mixer->load_time > environment_.scheduler.now() - kMinPollInterval) return;
  if (const auto trigger = mixer->poll_trigger.lock()) trigger->resolve({});
}

bool MixerMonitor::is_reachable(const RoomIndex::Entry& room) const {
  const auto primary = mixers_.find(room.primary_node_id);
  return primary != mixers_.end() && primary->second->load && !room.lost_since;
}

Detached MixerMonitor::follow_directory() {
  for (std::optional<uint64_t> version;;) {
    if (std::exchange(version, directory_.get_version()) != directory_.get_version()) {
      size_t ring_index = 0;
      for (const pb::NodeRecord* node : mixer::arrange_ring(directory_.get_nodes()))
        find_mixer(node->id())->ring_index = ring_index++;
    }
    co_await environment_.scheduler.sleep_for(kDirectoryInterval);
  }
}

Detached MixerMonitor::poll_mixer(std::shared_ptr<Mixer> mixer) {
  const pb::MixerLoadRequest request;
  for (;;) {
    find_relay(mixer);
    const Result<pb::MixerLoad> load = co_await environment_.transport.call<pb::MixerLoad>(
        mixer->node.rpc_address(), request, kPollTimeout);
    const auto entry = mixers_.find(mixer->node.id());
    if (entry == mixers_.end() || entry->second != mixer) co_return;
    if (!load && directory_.find_node(mixer->node.id()) == nullptr) {
      mixers_.erase(entry);
      co_return;
    }
    replace_load(*mixer, load ? std::optional(*load) : std::nullopt, environment_.scheduler.now());
    auto trigger = std::make_shared<Promise<>>();
    mixer->poll_trigger = trigger;
    Future<> next_poll = trigger->get_future();
    if (load && indexers_.is_delegating()) {
      suspended_polls_[mixer->node.id()] = std::move(trigger);
    } else {
      environment_.scheduler.schedule_after(
          cluster::get_aligned_delay(environment_.scheduler, get_poll_interval(),
                                     mixer->node.incarnation(), mixers_.size()),
          [trigger = std::move(trigger)] { trigger->resolve({}); });
    }
    co_await next_poll;
  }
}

Detached MixerMonitor::find_relay(std::shared_ptr<Mixer> mixer) {
  const auto has_answered = [&mixer, poll_time = environment_.scheduler.now()] {
    return mixer->load && mixer->load_time > poll_time;
  };
  co_await environment_.scheduler.sleep_for(kRelayProbeDelay);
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
  mixer->is_silent = !reply && relay_reply && !has_answered();
}

std::string MixerMonitor::draw_relay_address(const Mixer& target) {
  std::vector<const Mixer*> relays;
  for (const auto& [node_id, mixer] : mixers_) {
    if (mixer->load && mixer.get() != &target) relays.push_back(mixer.get());
  }
  if (relays.empty()) return "";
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
  const pb::MixerLoadListRequest request;
  for (;;) {
    co_await environment_.scheduler.sleep_for(get_poll_interval());
    if (suspended_polls_.empty()) continue;
    const Time request_time = environment_.scheduler.now();
    auto list = co_await indexers_.call_indexer<pb::MixerLoadList>(request, kMinPollInterval);
    if (list) copied_recorded_seats_ = list->recorded_seats();
    if (!list || !indexers_.is_delegating()) list = pb::MixerLoadList();
    auto due_polls = std::exchange(suspended_polls_, {});
    for (const pb::MixerLoadList::Entry& entry : list->entries()) {
      const std::shared_ptr<Mixer> mixer = find_mixer(entry.node_id());
      // A mixer that may be unreachable from this coordinator is polled directly.
      if (!mixer || !mixer->load || mixer->offered_seats != 0 ||
          mixer->node.incarnation() != entry.incarnation() ||
          directory_.find_node(entry.node_id()) == nullptr)
        continue;
      suspended_polls_.insert(due_polls.extract(entry.node_id()));
      const Time load_time = request_time - entry.age_ms() * 1ms;
      if (load_time > mixer->load_time) replace_load(*mixer, entry.load(), load_time);
    }
    for (const auto& [node_id, trigger] : due_polls) trigger->resolve({});
  }
}

}  // namespace cuckoo::coordinator
