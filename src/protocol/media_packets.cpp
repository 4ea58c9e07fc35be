#include "protocol/media_packets.h"

#include "protocol/wire.h"

namespace cuckoo::protocol {
namespace {

constexpr size_t kHeaderBytes = 9;
/// An alarmed client may have a new address, to which a mixer sends no more than it has received.
constexpr size_t kAlarmPaddedBytes = 400;

/// A flag byte that says which of `fields` are present.
template <typename... Values>
void transfer_presence(WireWriter& writer, const std::optional<Values>&... fields) {
  writer.transfer_flags(fields.has_value()...);
}

template <typename... Values>
void transfer_presence(WireReader& reader, std::optional<Values>&... fields) {
  uint8_t byte = 0;
  reader.transfer(byte);
  int bit = 0;
  ((fields = (byte >> bit++ & 1) != 0 ? std::optional(Values()) : std::nullopt), ...);
}

void transfer_stamp(auto& wire, auto& stamp) {
  wire.transfer(stamp.take_number, stamp.segment, stamp.frame_index);
}

void transfer_uplink(auto& wire, auto& packet) {
  wire.transfer_flags(packet.is_streaming, packet.is_capturing, packet.requests_repeats,
                      packet.requests_mix_history, packet.is_alarm_confirmed);
  wire.transfer(packet.epoch, packet.primary_health_rank, packet.applied_sequence,
                packet.settled_sequence, packet.first_unsaved_serial);
  wire.transfer_duration(packet.lead);
  transfer_presence(wire, packet.alarm_time, packet.report, packet.path_token, packet.resend_tick);
  if (packet.alarm_time) wire.transfer_time(*packet.alarm_time);
  if (packet.report) {
    wire.transfer_duration(packet.report->round_trip);
    wire.transfer_duration(packet.report->playout_delay);
    wire.transfer(packet.report->drift_ppm, packet.report->concealed_frame_count);
  }
  if (packet.path_token) wire.transfer(*packet.path_token);
  if (packet.resend_tick) wire.transfer(*packet.resend_tick);
  wire.transfer_bytes(packet.announcements);
  wire.transfer_count(packet.frame_count, packet.frames.size());
  for (auto& frame : std::span(packet.frames).first(packet.frame_count)) {
    wire.transfer_flags(frame.is_retransmission);
    wire.transfer(frame.serial, frame.tick);
    transfer_stamp(wire, frame.stamp);
    wire.transfer_bytes(frame.payload);
  }
}

void transfer_downlink(auto& wire, auto& packet) {
  wire.transfer(packet.epoch, packet.health_rank, packet.sequence, packet.acknowledged_counter);
  wire.transfer_duration(packet.hold_time);
  wire.transfer_time(packet.room_time);
  auto& progress = packet.save_progress;
  wire.transfer(progress.saved_end, progress.accepted_end, progress.accepted_mask,
                progress.saved_run_end, progress.saved_run_length);
  bool has_path_token = packet.path_token.has_value();
  wire.transfer_flags(has_path_token, packet.is_overloaded, packet.has_lost_etcd,
                      packet.may_be_replaced);
  if constexpr (requires { packet.path_token.emplace(); }) {
    if (has_path_token) packet.path_token.emplace();
  }
  if (packet.path_token) wire.transfer(*packet.path_token);
  wire.transfer_bytes(packet.announcements);
  wire.transfer_count(packet.mix_count, packet.mixes.size());
  for (auto& mix : std::span(packet.mixes).first(packet.mix_count)) {
    wire.transfer_flags(mix.is_repair);
    wire.transfer(mix.tick);
    transfer_stamp(wire, mix.stamp);
    wire.transfer(mix.delay_samples, mix.mixed_seats, mix.concealed_seats);
    wire.transfer_duration(mix.deadline);
    wire.transfer_duration(mix.next_deadline);
    wire.transfer_duration(mix.suggested_lead);
    wire.transfer_bytes(mix.payload);
  }
}

bool has_valid_payloads(const auto& frames, size_t count) {
  return std::all_of(frames.begin(), frames.begin() + count, [](const auto& frame) {
    return !frame.payload.empty() && frame.payload.size() <= kMaxPayloadBytes;
  });
}

/// Returns a reader of the body; it has no bytes if `datagram` is not an authentic `type` packet.
WireReader decrypt_body(PacketType type, ByteSpan datagram, Cipher& cipher,
                        DatagramBuffer& buffer) {
  if (get_packet_type(datagram) != type) return WireReader(ByteSpan());
  return WireReader(cipher.decrypt(datagram, kHeaderBytes, buffer).value_or(ByteSpan()));
}

}  // namespace

std::optional<MediaHeader> read_media_header(ByteSpan datagram) {
  WireReader reader(datagram);
  PacketType type{};
  MediaHeader header;
  reader.transfer(type, header.session_id, header.counter);
  return reader.is_valid() ? std::optional(header) : std::nullopt;
}

ByteSpan write_uplink(MediaHeader header, const UplinkPacket& packet, Cipher& cipher,
                      DatagramBuffer& buffer) {
  WireWriter writer(buffer);
  writer.transfer(PacketType::kUplink, header.session_id, header.counter);
  transfer_uplink(writer, packet);
  if (packet.alarm_time || packet.path_token) writer.pad_to(kAlarmPaddedBytes);
  return cipher.encrypt(buffer, kHeaderBytes, writer.get_written().size());
}

ByteSpan write_downlink(MediaHeader header, const DownlinkPacket& packet, Cipher& cipher,
                        DatagramBuffer& buffer) {
  WireWriter writer(buffer);
  writer.transfer(PacketType::kDownlink, header.session_id, header.counter);
  transfer_downlink(writer, packet);
  return cipher.encrypt(buffer, kHeaderBytes, writer.get_written().size());
}

std::optional<UplinkPacket> read_uplink(ByteSpan datagram, Cipher& cipher, DatagramBuffer& buffer) {
  WireReader reader = decrypt_body(PacketType::kUplink, datagram, cipher, buffer);
  std::optional<UplinkPacket> packet(std::in_place);
  transfer_uplink(reader, *packet);
  if (!reader.is_valid() || !has_valid_payloads(packet->frames, packet->frame_count))
    packet.reset();
  return packet;
}

std::optional<DownlinkPacket> read_downlink(ByteSpan datagram, Cipher& cipher,
                                            DatagramBuffer& buffer) {
  WireReader reader = decrypt_body(PacketType::kDownlink, datagram, cipher, buffer);
  std::optional<DownlinkPacket> packet(std::in_place);
  transfer_downlink(reader, *packet);
  if (!reader.is_valid() || !has_valid_payloads(packet->mixes, packet->mix_count)) packet.reset();
  return packet;
}

bool ReplayWindow::accept_counter(uint32_t counter) {
  if (counter > highest_counter_) {
    const uint32_t advance = counter - highest_counter_;
    seen_mask_ = (advance < 64 ? seen_mask_ << advance : 0) | 1;
    highest_counter_ = counter;
    return true;
  }
  const uint32_t age = highest_counter_ - counter;
  if (age >= 64 || (seen_mask_ >> age & 1) != 0) return false;
  seen_mask_ |= uint64_t{1} << age;
  return true;
}

}  // namespace cuckoo::protocol
