#include "protocol/announcement_log.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <numeric>

#include "protocol/capture.h"
#include "protocol/room_state.h"
#include "protocol/wire.h"

namespace cuckoo::protocol {
namespace {

constexpr size_t kLengthBytes = 2;
constexpr size_t kMacBytes = 16;
constexpr Tick kMuteBackdateTicks = 1s / kFrameDuration - kCaptureSkewTicks;

bool is_mute(const pb::RoomEvent& event) {
  return event.command().kind() == pb::COMMAND_SET_MUTED && event.command().flag();
}

Key compute_mac(const Key& cluster_secret, RoomId room_id, ByteSpan event) {
  return compute_hmac(cluster_secret, "cuckoo announcement 1", {get_object_bytes(room_id), event});
}

/// Removes and returns the first announcement. Returns an empty span if there is none.
ByteSpan split_announcement(ByteSpan& bytes) {
  WireReader reader(bytes);
  ByteSpan content;
  reader.transfer_bytes(content);
  if (content.size() <= kMacBytes) return {};
  return std::exchange(bytes, reader.get_remaining()).first(kLengthBytes + content.size());
}

ByteSpan get_event_bytes(ByteSpan announcement) {
  return announcement.subspan(kLengthBytes + kMacBytes);
}

struct EventOutline {
  /// 0 if the event is malformed.
  uint32_t sequence = 0;
  /// The serialized pb::Segment, if there is one.
  ByteSpan segment;
};

/// Parsing the whole pb::RoomEvent would allocate.
EventOutline read_outline(ByteSpan event) {
  using google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(event.data(), static_cast<int>(event.size()));
  EventOutline outline;
  while (const uint32_t tag = input.ReadTag()) {
    const int field_number = WireFormatLite::GetTagFieldNumber(tag);
    if (field_number == pb::RoomEvent::kSequenceFieldNumber) {
      if (!input.ReadVarint32(&outline.sequence)) return {};
    } else if (field_number == pb::RoomEvent::kSegmentFieldNumber) {
      uint32_t size = 0;
      if (!input.ReadVarint32(&size) || !input.Skip(static_cast<int>(size))) return {};
      outline.segment = event.first(input.CurrentPosition()).last(size);
    } else if (!WireFormatLite::SkipField(&input, tag)) {
      return {};
    }
  }
  return outline;
}

}  // namespace

void backdate_mute(pb::RoomEvent& event) {
  if (is_mute(event)) event.set_tick(event.tick() - kMuteBackdateTicks);
}

std::vector<uint8_t> write_announcement(const Key& cluster_secret, RoomId room_id,
                                        pb::RoomEvent event) {
  backdate_mute(event);
  const std::string event_bytes = event.SerializeAsString();
  const Key mac = compute_mac(cluster_secret, room_id, as_byte_span(event_bytes));
  std::vector<uint8_t> bytes(kLengthBytes + kMacBytes + event_bytes.size());
  WireWriter(bytes).transfer(static_cast<uint16_t>(kMacBytes + event_bytes.size()));
  std::ranges::copy(event_bytes, std::copy_n(mac.begin(), kMacBytes, bytes.begin() + kLengthBytes));
  return bytes;
}

ByteSpan read_announcement(ByteSpan& bytes, pb::RoomEvent& event) {
  const ByteSpan announcement = split_announcement(bytes);
  if (announcement.empty()) return {};
  const ByteSpan event_bytes = get_event_bytes(announcement);
  if (!event.ParseFromArray(event_bytes.data(), static_cast<int>(event_bytes.size()))) return {};
  if (is_mute(event)) event.set_tick(event.tick() + kMuteBackdateTicks);
  return announcement;
}

bool verify_announcement(const Key& cluster_secret, RoomId room_id, ByteSpan announcement) {
  const Key mac = compute_mac(cluster_secret, room_id, get_event_bytes(announcement));
  return is_equal_in_constant_time(announcement.subspan(kLengthBytes, kMacBytes),
                                   std::span(mac).first(kMacBytes));
}

uint32_t extend_timeline(Timeline& timeline, uint32_t sequence, std::span<const Key> secrets,
                         RoomId room_id, ByteSpan bytes) {
  while (true) {
    const ByteSpan announcement = split_announcement(bytes);
    if (announcement.empty()) return sequence;
    const EventOutline event = read_outline(get_event_bytes(announcement));
    if (event.sequence != sequence + 1) continue;
    const auto is_signer = [&](const Key& secret) {
      return verify_announcement(secret, room_id, announcement);
    };
    if (std::ranges::none_of(secrets, is_signer)) return sequence;
    ++sequence;
    pb::Segment segment;
    if (!event.segment.empty() &&
        segment.ParseFromArray(event.segment.data(), static_cast<int>(event.segment.size())))
      timeline.append_segment(make_timeline_segment(segment));
  }
}

void AnnouncementLog::append(uint32_t sequence, ByteSpan announcement) {
  if (sequence != last_sequence_ + 1) *this = {};
  if (sizes_.size() == kRecentEventCount) {
    bytes_.erase(bytes_.begin(), bytes_.begin() + sizes_.front());
    sizes_.erase(sizes_.begin());
  }
  last_sequence_ = sequence;
  sizes_.push_back(static_cast<uint16_t>(announcement.size()));
  bytes_.insert(bytes_.end(), announcement.begin(), announcement.end());
}

uint32_t AnnouncementLog::find_last_fitting(uint32_t sequence, size_t byte_limit) const {
  if (sequence >= last_sequence_ || last_sequence_ - sequence > sizes_.size()) return sequence;
  for (auto size = sizes_.end() - (last_sequence_ - sequence);
       size != sizes_.end() && *size <= byte_limit; ++size, ++sequence)
    byte_limit -= *size;
  return sequence;
}

ByteSpan AnnouncementLog::get_after(uint32_t sequence, size_t byte_limit) const {
  const uint32_t count = find_last_fitting(sequence, byte_limit) - sequence;
  if (count == 0) return {};
  const auto first = sizes_.end() - (last_sequence_ - sequence);
  return ByteSpan(bytes_).subspan(std::accumulate(sizes_.begin(), first, size_t{0}),
                                  std::accumulate(first, first + count, size_t{0}));
}

}  // namespace cuckoo::protocol
