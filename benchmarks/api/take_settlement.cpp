#include "benchmarks/api/take_settlement.h"

#include "client/session/mixer_link.h"
#include "platform/udp_socket.h"
#include "protocol/capture.h"

namespace cuckoo::benchmarks {
namespace {

constexpr Duration kResendInterval = 150ms;
/// Without progress for this long, the member asks a coordinator for the placement.
constexpr Duration kRejoinTimeout = 2s;

/// One media session with one mixer, on a socket of its own.
class Settlement final : private PathSender {
 public:
  Settlement(ClusterClients& clients, const SilentMember& member, StoppedTake take,
             const pb::MixerEndpoint& mixer)
      : clients_(clients),
        member_(member),
        take_(take),
        socket_(platform::create_udp_socket(
            clients.loop,
            [this](const SocketAddress&, ByteSpan datagram) { receive_datagram(datagram); })),
        link_(*this, mixer, false,
              {.room_id = take.id.room_id,
               .member_id = member.member.id(),
               .join_sequence = member.member.join_sequence()},
              get_member_key(), clients.loop.now()) {}

  /// Returns when the take is settled, the mixer names another primary, or `kRejoinTimeout` passes.
  Future<> exchange_packets() {
    const Time deadline = clients_.loop.now() + kRejoinTimeout;
    while (!is_settled_ && !is_standby() && clients_.loop.now() < deadline) {
      link_.advance_handshake(clients_.loop.now(), clients_.random);
      if (link_.is_open()) send_uplink();
      progress_ = {};
      clients_.loop.schedule_after(kResendInterval,
                                   [promise = progress_] { promise.resolve(Unit()); });
      co_await progress_.get_future();
      // Leaves the socket's handler, because the caller destroys the link.
      co_await clients_.loop.sleep_for({});
    }
    co_return Unit();
  }

  [[nodiscard]] bool is_settled() const { return is_settled_; }
  /// 0 until the mixer has answered.
  [[nodiscard]] protocol::Epoch get_epoch() const { return link_.get_status().epoch; }
  [[nodiscard]] bool is_standby() const {
    return get_epoch() != 0 && protocol::get_primary_id(get_epoch()) != link_.get_mixer_id();
  }

 private:
  void send_on_path(const Path& path, ByteSpan datagram) override {
    socket_->send_datagram(path.address, datagram);
  }

  [[nodiscard]] protocol::Key get_member_key() const {
    protocol::Key key{};
    std::ranges::copy(as_byte_span(member_.member_key).first(key.size()), key.begin());
    return key;
  }

  void receive_datagram(ByteSpan datagram) {
    const Time now = clients_.loop.now();
    bool has_progressed = false;
    protocol::DatagramBuffer buffer;
    if (const auto welcome = protocol::read_welcome(datagram, get_member_key())) {
      has_progressed = link_.receive_welcome(now, *welcome);
    } else if (const auto reception = link_.receive_downlink(now, datagram, buffer)) {
      const bool was_declared =
          std::exchange(is_declared_, is_declared_ || reception->packet.save_progress.saved_end >
                                                          member_.next_serial);
      is_settled_ |= settled_time_ <= link_.get_acknowledged_send_time() && !is_standby();
      has_progressed = is_declared_ != was_declared || is_settled_ || is_standby();
    }
    if (has_progressed) Promise(progress_).resolve(Unit());
  }

  void send_uplink() {
    const Time now = clients_.loop.now();
    protocol::UplinkPacket packet{
        .epoch = std::max(member_.placement.epoch(), get_epoch()),
        .applied_sequence = std::max(take_.stop_sequence, link_.get_status().sequence.value_or(0)),
        .settled_sequence = is_declared_ ? take_.stop_sequence : take_.id.number,
        .first_unsaved_serial = member_.next_serial + (is_declared_ ? 1 : 0),
        .mix_byte_limit = 0};
    pb::CaptureDeclaration declaration;
    declaration.set_instance_id(member_.instance_id);
    declaration.set_version(1);
    const std::string payload = declaration.SerializeAsString();
    if (is_declared_) {
      settled_time_ = std::min(settled_time_, now);
    } else {
      packet.frames[packet.frame_count++] = {
          .serial = member_.next_serial,
          .stamp = protocol::make_declaration_stamp(take_.id.number),
          .payload = as_byte_span(payload)};
    }
    link_.send_uplink(now, packet);
  }

  ClusterClients& clients_;
  const SilentMember& member_;
  const StoppedTake take_;
  std::unique_ptr<DatagramSender> socket_;
  session::MixerLink link_;
  Promise<> progress_;
  bool is_declared_ = false;
  /// When the first packet that reports the take as settled was sent.
  Time settled_time_ = Time::max();
  bool is_settled_ = false;
};

}  // namespace

Future<Result<pb::JoinGrant>> SilentMember::join_room() {
  pb::JoinRequest request;
  request.set_instance_id(instance_id);
  request.set_is_resumption(member.id() != 0);
  Result<pb::JoinGrant> grant = co_await control_channel->join_room(request);
  if (grant) {
    member = grant->member();
    member_key = grant->member_key();
    placement = grant->state().placement();
  }
  co_return grant;
}

Future<Status> settle_take(ClusterClients& clients, SilentMember& member, StoppedTake take) {
  for (protocol::Epoch epoch = member.placement.epoch();;) {
    const auto& mixers = member.placement.mixers();
    const auto primary =
        std::ranges::find(mixers, protocol::get_primary_id(epoch), &pb::MixerEndpoint::id);
    if (primary != mixers.end()) {
      Settlement settlement(clients, member, take, *primary);
      co_await settlement.exchange_packets();
      if (settlement.is_settled()) break;
      if (settlement.is_standby() && settlement.get_epoch() > epoch) {
        epoch = settlement.get_epoch();
        continue;
      }
    }
    const Result<pb::JoinGrant> grant = co_await member.join_room();
    if (!grant && !get_retry_delay(grant.error().code)) co_return grant.error();
    if (grant && !protocol::is_take_writable(grant->state(), take.id.number)) {
      ++member.next_serial;
      co_return Error{ErrorCode::kConflict, "the take was sealed before the member had settled"};
    }
    const Duration delay = grant ? kResendInterval : *get_retry_delay(grant.error().code);
    co_await clients.loop.sleep_for(delay);
    epoch = member.placement.epoch();
  }
  ++member.next_serial;
  co_return Status();
}

}  // namespace cuckoo::benchmarks
