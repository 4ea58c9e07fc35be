#include "coordinator/mixer_monitor.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kDirectoryInterval = 100ms;
constexpr Duration kPollTimeout = 1s;
constexpr Duration kMinPollInterval = 250ms;
/// Bounds one coordinator to 500 polls a second in a large cluster.
constexpr Duration kPollIntervalPerMixer = 2ms;
}  // namespace

MixerMonitor::MixerMonitor(Environment environment, const metadata::NodeDirectory& directory)
    : environment_(environment), directory_(directory) {
  follow_directory();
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

Detached MixerMonitor::follow_directory() {
  for (;;) {
    for (const auto& [node_id, node] : directory_.get_nodes()) find_mixer(node_id);
    co_await environment_.scheduler.sleep_for(kDirectoryInterval);
  }
}

Detached MixerMonitor::poll_mixer(std::shared_ptr<Mixer> mixer) {
  const pb::MixerLoadRequest request;
  for (;;) {
    const Result<pb::MixerLoad> load = co_await environment_.transport.call<pb::MixerLoad>(
        mixer->node.rpc_address(), request, kPollTimeout);
    const auto entry = mixers_.find(mixer->node.id());
    if (entry == mixers_.end() || entry->second != mixer) co_return;
    if (!load && directory_.find_node(mixer->node.id()) == nullptr) {
      mixers_.erase(entry);
      co_return;
    }
    mixer->load = load ? std::optional(*load) : std::nullopt;
    mixer->admitted_seats = 0;
    mixer->refused_seat_count = std::numeric_limits<uint32_t>::max();
    const Duration interval =
        std::max(kMinPollInterval, kPollIntervalPerMixer * std::ssize(mixers_));
    auto trigger = std::make_shared<Promise<>>();
    mixer->poll_trigger = trigger;
    Future<> next_poll = trigger->get_future();
    environment_.scheduler.schedule_after(
        from_seconds(to_seconds(interval) * (0.75 + environment_.random.draw_fraction() / 2)),
        [trigger = std::move(trigger)] { trigger->resolve({}); });
    co_await next_poll;
  }
}

}  // namespace cuckoo::coordinator
