#include "protocol/media_packets.h"

#include "protocol/compact_wire.h"

namespace cuckoo::protocol {
namespace {

constexpr size_t kHeaderBytes = 1 + sizeof(MediaHeader);
/// An alarmed client may have a new address, to which a mixer sends no more than it has received.
constexpr size_t kAlarmPaddedBytes = 400;

/// Whether a field that may be absent follows. A reader creates the field.
template <typename Value>
bool is_present(bool flag, const std::optional<Value>& /*field*/) {
  return flag;
}

template <typename Value>
bool is_present(bool flag, std::optional<Value>& field) {
  if (flag) field.emplace();
  return flag;
}

void transfer_epoch(CompactWriter& writer, Epoch epoch) {
  writer.transfer_varint(get_epoch_counter(epoch));
  writer.transfer(get_primary_id(epoch));
}

void transfer_epoch(CompactReader& reader, Epoch& epoch) {
  uint32_t counter = 0;
  uint32_t primary_id = 0;
  reader.transfer_varint(counter);
  reader.transfer(primary_id);
  epoch = make_epoch(counter, primary_id);
}

/// For a field that ends a body, so that a reader of protocol revision 0 ignores it.
void transfer_trailing_offset(CompactWriter& writer, std::optional<uint32_t> value, uint32_t base) {
  if (value) writer.transfer_offset(*value, base);
}

void transfer_trailing_offset(CompactReader& reader, std::optional<uint32_t>& value,
                              uint32_t base) {
  if (!reader.get_remaining().empty()) reader.transfer_offset(value.emplace(), base);
}

void transfer_stamp(auto& wire, auto& stamp) {
  wire.transfer_varint(stamp.take_number, stamp.segment, stamp.frame_index);
}

void transfer_uplink(auto& wire, auto& packet) {
  wire.transfer_flags(packet.is_streaming, packet.is_capturing, packet.requests_repeats,
                      packet.is_best_effort, packet.is_alarm_confirmed, packet.rejoins_on_request,
                      packet.requests_levels);
  transfer_epoch(wire, packet.epoch);
  wire.transfer(packet.primary_health_rank);
  wire.transfer_varint(packet.applied_sequence, packet.settled_sequence,
                       packet.first_unsaved_serial);
  wire.transfer_duration(packet.lead);
  bool has_alarm_time = packet.alarm_time.has_value();
  bool has_report = packet.report.has_value();
  bool has_path_token = packet.path_token.has_value();
  bool has_mix_byte_limit = packet.mix_byte_limit.has_value();
  bool has_announcements = !packet.announcements.empty();
  wire.transfer_flags(has_alarm_time, has_report, has_path_token, has_mix_byte_limit,
                      has_announcements);
  if (is_present(has_alarm_time, packet.alarm_time)) wire.transfer_time(*packet.alarm_time);
  if (is_present(has_report, packet.report)) {
    wire.transfer_duration(packet.report->round_trip);
    wire.transfer_duration(packet.report->playout_delay);
    wire.transfer_signed(packet.report->drift_ppm);
    wire.transfer_varint(packet.report->concealed_frame_count);
  }
  if (is_present(has_path_token, packet.path_token)) wire.transfer(*packet.path_token);
  if (is_present(has_mix_byte_limit, packet.mix_byte_limit))
    wire.transfer_varint(*packet.mix_byte_limit);
  if (has_announcements) wire.transfer_bytes(packet.announcements);
  wire.transfer_count(packet.frame_count, packet.frames.size());
  for (auto& frame : std::span(packet.frames).first(packet.frame_count)) {
    wire.transfer_flags(frame.is_retransmission, frame.is_reduced);
    wire.transfer_offset(frame.serial, packet.first_unsaved_serial);
    wire.transfer_varint(frame.tick);
    transfer_stamp(wire, frame.stamp);
    wire.transfer_bytes(frame.payload);
  }
}

void transfer_downlink(auto& wire, auto& packet) {
  transfer_epoch(wire, packet.epoch);
  wire.transfer(packet.health_rank);
  wire.transfer_varint(packet.sequence, packet.acknowledged_counter);
  wire.transfer_duration(packet.hold_time);
  wire.transfer(packet.received_byte_count);
  wire.transfer_time(packet.room_time);
  auto& progress = packet.save_progress;
  wire.transfer_varint(progress.saved_end);
  wire.transfer_offset(progress.accepted_end, progress.saved_end);
  wire.transfer_varint(progress.accepted_mask);
  wire.transfer_offset(progress.saved_run_end, progress.saved_end);
  wire.transfer(progress.saved_run_length);
  bool has_path_token = packet.path_token.has_value();
  bool has_announcements = !packet.announcements.empty();
  bool has_seat_levels = packet.seat_levels.has_value();
  wire.transfer_flags(has_path_token, has_announcements, packet.is_overloaded, packet.has_lost_etcd,
                      packet.may_be_replaced, packet.is_relayed, has_seat_levels);
  if (is_present(has_path_token, packet.path_token)) wire.transfer(*packet.path_token);
  if (has_announcements) wire.transfer_bytes(packet.announcements);
  if (is_present(has_seat_levels, packet.seat_levels)) {
    for (auto& level : *packet.seat_levels) wire.transfer(level);
  }
  wire.transfer_count(packet.mix_count, packet.mixes.size());
  for (auto& mix : std::span(packet.mixes).first(packet.mix_count)) {
    wire.transfer_flags(mix.is_repair);
    wire.transfer_varint(mix.tick);
    transfer_stamp(wire, mix.stamp);
    wire.transfer_varint(mix.delay_samples);
    wire.transfer(mix.mixed_seats, mix.concealed_seats);
    wire.transfer_duration(mix.deadline);
    wire.transfer_duration(mix.next_deadline);
    wire.transfer_duration(mix.suggested_lead);
    wire.transfer_bytes(mix.payload);
  }
  transfer_trailing_offset(wire, progress.refused_serial, progress.saved_end);
}

bool has_valid_payloads(const auto& frames, size_t count) {
  return std::all_of(frames.begin(), frames.begin() + count, [](const auto& frame) {
    return !frame.payload.empty() && frame.payload.size() <= kMaxPayloadBytes;
  });
}

/// Returns a reader of the body; it has no bytes if `datagram` is not an authentic `type` packet.
CompactReader decrypt_body(PacketType type, ByteSpan datagram, Cipher& cipher,
                           DatagramBuffer& buffer) {
  if (get_packet_type(datagram) != type) return CompactReader(ByteSpan());
  return CompactReader(cipher.decrypt(datagram, kHeaderBytes, buffer).value_or(ByteSpan()));
}

}  // namespace

ByteSpan write_uplink(MediaHeader header, const UplinkPacket& packet, Cipher& cipher,
                      DatagramBuffer& buffer) {
  CompactWriter writer(buffer);
  writer.transfer(PacketType::kUplink, header.session_id, header.counter);
  transfer_uplink(writer, packet);
  if ((packet.alarm_time && !packet.is_best_effort) || packet.path_token || packet.is_size_probe)
    writer.pad_to(kAlarmPaddedBytes);
  return cipher.encrypt(buffer, kHeaderBytes, writer.get_written().size());
}

// A mixer calls this and read_uplink() for every frame. Flattened, they keep the cursor in a
// register, and each field has its own branches, which predict its length.
[[gnu::flatten]] ByteSpan write_downlink(MediaHeader header, const DownlinkPacket& packet,
                                         Cipher& cipher, DatagramBuffer& buffer) {
  CompactWriter writer(buffer);
  writer.transfer(PacketType::kDownlink, header.session_id, header.counter);
  transfer_downlink(writer, packet);
  return cipher.encrypt(buffer, kHeaderBytes, writer.get_written().size());
}

[[gnu::flatten]] std::optional<UplinkPacket> read_uplink(ByteSpan datagram, Cipher& cipher,
                                                         DatagramBuffer& buffer) {
  CompactReader reader = decrypt_body(PacketType::kUplink, datagram, cipher, buffer);
  std::optional<UplinkPacket> packet(std::in_place);
  if (!read_body(reader, *packet)) packet.reset();
  return packet;
}

std::optional<DownlinkPacket> read_downlink(ByteSpan datagram, Cipher& cipher,
                                            DatagramBuffer& buffer) {
  CompactReader reader = decrypt_body(PacketType::kDownlink, datagram, cipher, buffer);
  std::optional<DownlinkPacket> packet(std::in_place);
  if (!read_body(reader, *packet)) packet.reset();
  return packet;
}

void write_body(const UplinkPacket& packet, CompactWriter& writer) {
  transfer_uplink(writer, packet);
}

void write_body(const DownlinkPacket& packet, CompactWriter& writer) {
  transfer_downlink(writer, packet);
}

bool read_body(CompactReader& reader, UplinkPacket& packet) {
  transfer_uplink(reader, packet);
  return reader.is_valid() && has_valid_payloads(packet.frames, packet.frame_count);
}

bool read_body(CompactReader& reader, DownlinkPacket& packet) {
  transfer_downlink(reader, packet);
  return reader.is_valid() && has_valid_payloads(packet.mixes, packet.mix_count);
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
