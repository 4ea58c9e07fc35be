#include "harness/load/client_network.h"

namespace cuckoo::load {

ClientNetwork::ClientNetwork(ClientHost& host, Scheduler& scheduler, const WorkingSet& socket_set,
                             Observer& observer, const emulation::LinkProfile& profile,
                             uint64_t seed, std::unique_ptr<ControlChannel> coordinators)
    : host_(host),
      socket_set_(socket_set),
      observer_(observer),
      profile_(&profile),
      link_(
          scheduler, *this,
          [&observer](const SocketAddress& source, ByteSpan datagram) {
            observer.on_datagram_received(source, datagram);
          },
          profile, seed),
      coordinators_(std::move(coordinators)),
      further_sockets_(host.get_scheduler(),
                       [this](const Path& path) { return open_further_socket(path); }) {
  link_.set_uplink_scheduler(departure_scheduler_);
  link_.set_observer([&observer](const emulation::Transit& transit, ByteSpan datagram) {
    observer.on_datagram_entered(transit, datagram);
  });
  rebind_socket();
}

void ClientNetwork::list_departure_working_set(WorkingSet& working_set) const {
  constexpr size_t kSocketBytes = 64;
  working_set.add_range(*this, link_);
  link_.list_departure_working_set(working_set);
  if (socket_) working_set.add_bytes(socket_.get(), kSocketBytes);
}

void ClientNetwork::begin_outage() {
  ++outage_count_;
  change_profile(*profile_);
}

void ClientNetwork::end_outage() {
  --outage_count_;
  change_profile(*profile_);
}

void ClientNetwork::change_profile(const emulation::LinkProfile& profile) {
  profile_ = &profile;
  link_.set_profile(is_online() ? profile : emulation::LinkProfile{.loss_percent = 100});
}

void ClientNetwork::rebind_socket() {
  further_sockets_.close_sockets();
  previous_socket_ = std::move(socket_);
  socket_ = host_.open_socket(
      socket_set_, [this, socket_number = ++socket_count_](
                       Time arrival_time, const SocketAddress& /*source*/, ByteSpan datagram) {
        if (socket_number == socket_count_)
          return link_.receive_datagram(arrival_time, socket_path_, datagram);
        observer_.on_datagram_entered({.direction = emulation::Direction::kDownlink,
                                       .entry_time = arrival_time,
                                       .outcome = {.is_lost = true}},
                                      datagram);
      });
}

std::unique_ptr<DatagramSender> ClientNetwork::open_further_socket(const Path& path) {
  unbroken_socket_ids_.push_back(path.socket_id);
  return host_.open_socket(
      socket_set_,
      [this, path](Time arrival_time, const SocketAddress& /*source*/, ByteSpan datagram) {
        link_.receive_datagram(arrival_time, path, datagram);
      });
}

void ClientNetwork::break_sockets() {
  for (const uint64_t socket_id : std::exchange(unbroken_socket_ids_, {}))
    link_.break_socket(socket_id);
}

void ClientNetwork::close_sockets() {
  further_sockets_.close_sockets();
  socket_.reset();
  previous_socket_.reset();
}

void ClientNetwork::send_on_path(const Path& path, ByteSpan datagram) {
  if (!socket_) return;
  if (path.socket_id == 0) {
    socket_path_ = path;
    socket_->send_datagram(path.address, datagram);
  } else {
    further_sockets_.send_on_path(path, datagram);
  }
  observer_.on_datagram_sent(link_.get_current_transit());
  if (pending_replay_count_ == 0) return;
  std::vector<uint8_t> replay(datagram.begin(), datagram.end());
  for (; pending_replay_count_ > 0; --pending_replay_count_) {
    replay.back() ^= 1;
    socket_->send_datagram(path.address, replay);
  }
}

template <typename Response, typename Channel, typename... Arguments>
Future<Result<Response>> ClientNetwork::send_request(
    Future<Result<Response>> (Channel::*send)(Arguments...), Arguments... arguments) {
  Scheduler& scheduler = host_.get_scheduler();
  co_await scheduler.sleep_for(
      from_milliseconds(profile_->delay_ms + profile_->uplink_extra_delay_ms));
  has_last_request_hit_outage_ = !is_online();
  if (!is_online()) co_return Error{ErrorCode::kUnavailable, "the client is offline"};
  Result<Response> response = co_await ((*coordinators_).*send)(std::move(arguments)...);
  co_await scheduler.sleep_for(from_milliseconds(profile_->delay_ms));
  has_last_request_hit_outage_ = !is_online();
  if (!is_online()) co_return Error{ErrorCode::kUnknownOutcome, "the client went offline"};
  co_return response;
}

Future<Result<pb::JoinGrant>> ClientNetwork::join_room(pb::JoinRequest request) {
  observer_.on_join_requested(request);
  return send_request(&ControlChannel::join_room, std::move(request));
}

Future<Result<pb::RoomEvent>> ClientNetwork::send_command(pb::Command command) {
  return send_request(&ControlChannel::send_command, std::move(command));
}

Future<Result<pb::UploadResponse>> ClientNetwork::send_upload(std::string upload_token,
                                                              pb::UploadRequest request) {
  // Like TCP, an upload fills the uplink's queue.
  constexpr size_t kSegmentBytes = 1400;
  constexpr size_t kRequestHeaderBytes = 500;
  Scheduler& scheduler = host_.get_scheduler();
  Duration queue_delay{};
  for (size_t remaining = request.ByteSizeLong() + kRequestHeaderBytes; remaining > 0;) {
    const size_t size = std::min(remaining, kSegmentBytes);
    const auto delay = link_.pass_bottleneck(emulation::Direction::kUplink, scheduler.now(), size);
    queue_delay = delay.value_or(Duration());
    remaining -= delay ? size : 0;
    if (!delay) co_await scheduler.sleep_for(200ms);
  }
  if (queue_delay > 0s) co_await scheduler.sleep_for(queue_delay);
  auto reply =
      send_request(&ControlChannel::send_upload, std::move(upload_token), std::move(request));
  Result<pb::UploadResponse> response = co_await reply;
  observer_.on_upload_ended();
  co_return response;
}

}  // namespace cuckoo::load
