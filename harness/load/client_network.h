#pragma once

#include "client/session/control_channel.h"
#include "emulation/link/emulated_link.h"
#include "harness/load/client_scheduler.h"

namespace cuckoo::load {

/// One client's way to the servers: its socket, its emulated link, and its control requests, which
/// pay the link's base delay and fail during an outage. It must live for as long as the host runs.
class ClientNetwork final : public session::ControlChannel, private PathSender {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    /// The datagram entered the link, in either direction.
    virtual void on_datagram_entered(const emulation::Transit& transit, ByteSpan datagram) = 0;
    /// The datagram left the uplink, and is now in the mixer's receive queue.
    virtual void on_datagram_sent(const emulation::Transit& transit) = 0;
    /// The datagram left the downlink.
    virtual void on_datagram_received(const SocketAddress& source, ByteSpan datagram) = 0;
    /// The session asks a coordinator for its room, for the first time or again.
    virtual void on_join_requested(const pb::JoinRequest& request) = 0;
    /// An upload has been answered, or has failed.
    virtual void on_upload_ended() = 0;
  };

  /// `scheduler` runs the client's internal timers. Departures and arrivals touch `socket_set`.
  ClientNetwork(ClientHost& host, Scheduler& scheduler, const WorkingSet& socket_set,
                Observer& observer, const emulation::LinkProfile& profile, uint64_t seed,
                std::unique_ptr<ControlChannel> coordinators);

  emulation::EmulatedLink& get_link() { return link_; }
  [[nodiscard]] bool is_online() const { return outage_count_ == 0; }
  /// As on a real device, only the outcome of a request reveals an outage or its end.
  [[nodiscard]] bool is_offline() const override {
    return has_last_request_hit_outage_ || coordinators_->is_offline();
  }
  /// Adds what a datagram touches when it leaves the uplink.
  void list_departure_working_set(WorkingSet& working_set) const;

  /// Outages may overlap.
  void begin_outage();
  void end_outage();
  /// `profile` must outlive this object.
  void change_profile(const emulation::LinkProfile& profile);
  /// Moves to a new address. What is still sent to the previous one is reported as lost.
  void rebind_socket();
  /// Nothing passes any more on the sockets opened so far, as when a NAT loses their mappings.
  void break_sockets();
  void close_sockets();
  /// Sends the next datagram `count` more times, half of them corrupted, past the link.
  void replay_datagram(size_t count) { pending_replay_count_ += count; }

  Future<Result<pb::JoinGrant>> join_room(pb::JoinRequest request) override;
  Future<Result<pb::RoomEvent>> send_command(pb::Command command) override;
  Future<Result<pb::UploadResponse>> send_upload(std::string upload_token,
                                                 pb::UploadRequest request) override;

 private:
  void send_on_path(const Path& path, ByteSpan datagram) override;
  /// A tunnel is a UDP socket too; the link emulates TCP.
  std::unique_ptr<DatagramSender> open_further_socket(const Path& path);
  template <typename Response, typename Channel, typename... Arguments>
  Future<Result<Response>> send_request(Future<Result<Response>> (Channel::*send)(Arguments...),
                                        Arguments... arguments);

  ClientHost& host_;
  const WorkingSet& socket_set_;
  ClientScheduler departure_scheduler_{host_, ClientHost::TimerKind::kDeparture, socket_set_};
  Observer& observer_;
  /// The one with id 0, and its last path.
  std::unique_ptr<DatagramSender> socket_;
  Path socket_path_;
  size_t pending_replay_count_ = 0;
  const emulation::LinkProfile* profile_;
  emulation::EmulatedLink link_;
  std::unique_ptr<ControlChannel> coordinators_;
  std::unique_ptr<DatagramSender> previous_socket_;
  SocketTable further_sockets_;
  std::vector<uint64_t> unbroken_socket_ids_{0};
  size_t socket_count_ = 0;
  int outage_count_ = 0;
  bool has_last_request_hit_outage_ = false;
};

}  // namespace cuckoo::load
