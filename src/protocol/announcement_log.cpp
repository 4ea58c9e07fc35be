#include "protocol/announcement_log.h"

#include <numeric>

#include "protocol/room_state.h"
#include "protocol/wire.h"

namespace cuckoo::protocol {
namespace {

constexpr size_t kLengthBytes = 2;
constexpr size_t kMacBytes = 16;

std::vector<uint8_t> sign_event(const Key& cluster_secret, RoomId room_id, ByteSpan event) {
  const Key mac =
      compute_hmac(cluster_secret, "cuckoo announcement 1", {get_object_bytes(room_id), event});
  std::vector<uint8_t> bytes(kLengthBytes + kMacBytes + event.size());
  WireWriter(bytes).transfer(static_cast<uint16_t>(kMacBytes + event.size()));
  std::ranges::copy(event, std::copy_n(mac.begin(), kMacBytes, bytes.begin() + kLengthBytes));
  return bytes;
}

}  // namespace

std::vector<uint8_t> write_announcement(const Key& cluster_secret, RoomId room_id,
                                        const pb::RoomEvent& event) {
  return sign_event(cluster_secret, room_id, as_byte_span(event.SerializeAsString()));
}

ByteSpan read_announcement(ByteSpan& bytes, pb::RoomEvent& event) {
  WireReader reader(bytes);
  ByteSpan content;
  reader.transfer_bytes(content);
  if (content.size() <= kMacBytes ||
      !event.ParseFromArray(&content[kMacBytes], static_cast<int>(content.size() - kMacBytes))) {
    return {};
  }
  return std::exchange(bytes, reader.get_remaining()).first(kLengthBytes + content.size());
}

bool verify_announcement(const Key& cluster_secret, RoomId room_id, ByteSpan announcement) {
  return is_equal_in_constant_time(
      announcement,
      sign_event(cluster_secret, room_id, announcement.subspan(kLengthBytes + kMacBytes)));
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

ByteSpan AnnouncementLog::get_after(uint32_t sequence, size_t byte_limit) const {
  if (sequence >= last_sequence_ || last_sequence_ - sequence > sizes_.size()) return {};
  auto entry = sizes_.end() - (last_sequence_ - sequence);
  const size_t offset = std::accumulate(sizes_.begin(), entry, size_t{0});
  size_t size = 0;
  for (; entry != sizes_.end() && size + *entry <= byte_limit; ++entry) size += *entry;
  return ByteSpan(bytes_).subspan(offset, size);
}

}  // namespace cuckoo::protocol
