#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "base/frame.h"
#include "base/prefetch.h"

namespace cuckoo::mixer {

/// An Opus packet held in place.
class Payload {
 public:
  void assign(ByteSpan bytes) {
    size_ = static_cast<uint16_t>(bytes.size());
    std::copy(bytes.begin(), bytes.end(), bytes_.begin());
  }
  [[nodiscard]] ByteSpan get_bytes() const { return {bytes_.data(), size_}; }

 private:
  uint16_t size_ = 0;
  std::array<uint8_t, kMaxPayloadBytes> bytes_{};
};

/// The most recent Opus packets of all sessions of a thread, in the order of their arrival. Writes
/// are sequential, and a session that sends nothing, as on a standby, takes no space.
class PayloadRing {
 public:
  struct Reference {
    /// The number of bytes appended before the payload.
    uint64_t position = 0;
    uint16_t size = 0;
  };

  /// A payload stays readable until it and the later ones exceed `capacity_bytes`.
  explicit PayloadRing(size_t capacity_bytes)
      : capacity_(capacity_bytes), bytes_(capacity_bytes + kMaxPayloadBytes) {}

  /// `payload` has at most kMaxPayloadBytes.
  Reference append_payload(ByteSpan payload) {
    const Reference reference{end_position_, static_cast<uint16_t>(payload.size())};
    // The std::ranges::copy of libstdc++ 12 would copy byte by byte.
    std::copy(payload.begin(), payload.end(), &bytes_[end_position_ % capacity_]);
    end_position_ += payload.size();
    prefetch_object(bytes_[(end_position_ + kPrefetchDistance) % capacity_], kNominalPayloadBytes);
    return reference;
  }

  /// Appends the payload again once it has used up half of its lifetime.
  void renew_payload(Reference& reference) {
    if (end_position_ - reference.position <= capacity_ / 2) return;
    // The oldest payload overlaps its destination.
    Payload copy;
    copy.assign(get_payload(reference));
    reference = append_payload(copy.get_bytes());
  }

  /// Returns an empty span if the payload has been overwritten.
  [[nodiscard]] ByteSpan get_payload(Reference reference) const {
    if (end_position_ - reference.position > capacity_) return {};
    return {&bytes_[reference.position % capacity_], reference.size};
  }

  void prefetch_payload(Reference reference) const {
    const ByteSpan payload = get_payload(reference);
    if (!payload.empty()) prefetch_object(payload.front(), payload.size());
  }

 private:
  static constexpr size_t kPrefetchDistance = 512;

  size_t capacity_;
  uint64_t end_position_ = 0;
  /// The spare bytes at the end keep every payload contiguous.
  std::vector<uint8_t> bytes_;
};

}  // namespace cuckoo::mixer
