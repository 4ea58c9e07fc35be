// The workload's client events.

#include "harness/load/load_client.h"

namespace cuckoo::load {
namespace {

using history::ClientEventKind;
using workload::ClientAction;

constexpr Duration kLatencyReportDelay = 200ms;
constexpr Duration kMaxPathRecoveryTime = 3s;
/// Each pending command holds a TCP connection.
constexpr size_t kMaxPendingFloodCommands = 32;

Duration get_event_duration(const workload::ClientEvent& event) {
  return event.duration_s ? from_seconds(*event.duration_s) : Duration(history::kNever);
}

}  // namespace

void LoadClient::apply_event(const workload::ClientEvent& event) {
  if (!event.on_link.empty() && profile_.link != &room_.run.workload.links.at(event.on_link))
    return;
  std::function<void()> undo = begin_event(event);
  is_offline_for_good_ |= !event.duration_s && (event.action == ClientAction::kOutage ||
                                                event.action == ClientAction::kSuspend);
  if (undo && event.duration_s)
    scheduler_.schedule_after(get_event_duration(event), std::move(undo));
}

std::function<void()> LoadClient::begin_event(const workload::ClientEvent& event) {
  const Duration now = get_run_time();
  const Duration end_time = now + get_event_duration(event);
  switch (event.action) {
    case ClientAction::kOutage:
      recorder_.record_client_event(ClientEventKind::kOutage, now, end_time);
      network_.begin_outage();
      return [this] { network_.end_outage(); };
    case ClientAction::kSuspend:
      recorder_.record_client_event(ClientEventKind::kOutage, now, end_time);
      network_.begin_outage();
      app_scheduler_.suspend_app();
      return [this] {
        is_catching_up_ = true;
        network_.end_outage();
        app_scheduler_.resume_app();
      };
    case ClientAction::kChangeLink:
      recorder_.record_client_event(ClientEventKind::kLinkChange, now, end_time);
      record_bottlenecks(room_.run.workload.links.at(event.link), end_time);
      network_.change_profile(room_.run.workload.links.at(event.link));
      return [this] { network_.change_profile(*profile_.link); };
    case ClientAction::kChangeLatency:
      change_output_latency(from_milliseconds(event.latency_ms));
      return [this] { change_output_latency(0s); };
    case ClientAction::kStall:
      recorder_.record_client_event(ClientEventKind::kOutage, now, end_time);
      network_.get_link().stall_until(scheduler_.now() + get_event_duration(event));
      break;
    case ClientAction::kBreakSockets:
      recorder_.record_client_event(ClientEventKind::kOutage, now, now + kMaxPathRecoveryTime);
      network_.break_sockets();
      break;
    case ClientAction::kRebind:
      recorder_.record_client_event(ClientEventKind::kRebind, now, now);
      network_.rebind_socket();
      break;
    case ClientAction::kCrash:
      record_end(history::EndReason::kCrashed);
      stop_app();
      spool_.reset();
      break;
    case ClientAction::kFloodPackets:
    case ClientAction::kFloodCommands:
      send_flood(event);
      break;
  }
  return nullptr;
}

void LoadClient::record_bottlenecks(const emulation::LinkProfile& link, Duration end_time) {
  // One mix and its headers in every tick.
  constexpr double kFullStreamKbitS = 105;
  const double needed_kbit_s = kFullStreamKbitS * (link.is_shared ? room_.history.seat_count : 1);
  for (const auto& [kind, kbit_s] :
       {std::pair(ClientEventKind::kUplinkBottleneck, link.uplink_kbit_s),
        {ClientEventKind::kDownlinkBottleneck, link.downlink_kbit_s}}) {
    if (kbit_s != 0 && kbit_s < needed_kbit_s)
      recorder_.record_client_event(kind, get_run_time(), end_time);
  }
}

void LoadClient::change_output_latency(Duration extra_latency) {
  if (!member_) return;
  client::DeviceLatency latency = room_.group.sound_card.latency;
  latency.output = std::min(latency.output + extra_latency, client::kMaxDeviceLatency);
  member_->change_latency(latency, kLatencyReportDelay);
  const Duration now = get_run_time();
  recorder_.record_client_event(ClientEventKind::kLatencyChange, now, now + kLatencyReportDelay);
}

Detached LoadClient::send_flood(const workload::ClientEvent& event) {
  const Duration start_time = get_run_time();
  std::vector<Future<Result<pb::RoomEvent>>> replies;
  pb::Command command;
  command.set_kind(pb::COMMAND_SET_READY);
  for (size_t sent_count = 0;
       is_seated() && get_run_time() - start_time < get_event_duration(event);) {
    const auto due_count =
        static_cast<size_t>(event.rate_per_s * to_seconds(get_run_time() - start_time));
    std::erase_if(replies, [](const auto& reply) { return reply.is_ready(); });
    for (; sent_count < due_count; ++sent_count) {
      if (event.action == ClientAction::kFloodPackets) {
        network_.replay_datagram(1);
      } else if (replies.size() < kMaxPendingFloodCommands) {
        command.set_id(random_() | 1);
        command.set_flag(!command.flag());
        replies.push_back(send_command(command));
      }
    }
    co_await host_scheduler_.sleep_for(kFrameDuration);
  }
}

}  // namespace cuckoo::load
