#include "store/replica/manifest_builder.h"

#include <fmt/core.h>
#include <openssl/evp.h>

#include "base/check.h"
#include "protocol/capture.h"
#include "store/client/stem_ranges.h"

namespace cuckoo::store {
namespace {

/// A client that sends every other frame must not make a manifest too large to replicate.
/// Readers restore the omitted ranges from the frames.
constexpr int kMaxRangesPerStem = 10'000;
constexpr size_t kMaxRangesPerTake = 100'000;

}  // namespace

struct ManifestBuilder::StemBuilder {
  StemBuilder() { CUCKOO_CHECK(EVP_DigestInit(hash.get(), EVP_sha256()) == 1); }

  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> hash{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  pb::Stem stem;
  uint64_t frame_hash_sum = 0;
};

ManifestBuilder::ManifestBuilder() = default;
ManifestBuilder::~ManifestBuilder() = default;

ManifestBuilder::StemBuilder& ManifestBuilder::get_stem_builder(MemberId member_id) {
  std::unique_ptr<StemBuilder>& builder = stem_builders_[member_id];
  if (!builder) builder = std::make_unique<StemBuilder>();
  return *builder;
}

void ManifestBuilder::add_block(uint32_t segment, const Block& block) {
  std::string encoded_frames;
  for (auto frame = block.frames.begin(); frame != block.frames.end(); encoded_frames.clear()) {
    const MemberId member_id = frame->member_id;
    auto& [hash, stem, frame_hash_sum] = get_stem_builder(member_id);
    auto& [first_index, end_index] =
        segment_bounds_.try_emplace(segment, UINT32_MAX, 0).first->second;
    first_index = std::min(first_index, frame->frame_index);
    for (; frame != block.frames.end() && frame->member_id == member_id; ++frame) {
      append_big_endian(encoded_frames, uint64_t{segment} << 32 | frame->frame_index);
      append_big_endian(encoded_frames, static_cast<uint16_t>(frame->payload.size()));
      encoded_frames.append(frame->payload);
      frame_hash_sum +=
          protocol::hash_frame(segment, frame->frame_index, as_byte_span(frame->payload));
      stem.set_frame_count(stem.frame_count() + 1);
      end_index = std::max(end_index, frame->frame_index + 1);

      pb::FrameRange* last = stem.ranges().empty() ? nullptr : &*stem.mutable_ranges()->rbegin();
      if (last != nullptr && last->segment() == segment &&
          last->first_frame_index() + last->frame_count() == frame->frame_index) {
        last->set_frame_count(last->frame_count() + 1);
      } else if (stem.ranges_size() == kMaxRangesPerStem || range_count_ == kMaxRangesPerTake) {
        stem.set_are_ranges_truncated(true);
      } else {
        protocol::append_position(*stem.mutable_ranges(), segment, frame->frame_index);
        ++range_count_;
      }
    }
    CUCKOO_CHECK(EVP_DigestUpdate(hash.get(), encoded_frames.data(), encoded_frames.size()) == 1);
  }
}

uint64_t ManifestBuilder::get_frame_hash_sum(MemberId member_id) {
  return get_stem_builder(member_id).frame_hash_sum;
}

pb::Manifest ManifestBuilder::build_manifest(const pb::TakeDescription& description) {
  pb::Manifest manifest;
  *manifest.mutable_description() = description;
  for (const pb::Participant& participant : description.participants()) {
    get_stem_builder(participant.member_id());
  }
  for (const auto& [member_id, builder] : stem_builders_) {
    pb::Stem& stem = *manifest.add_stems() = builder->stem;
    stem.set_member_id(member_id);
    std::array<uint8_t, 32> digest{};
    CUCKOO_CHECK(EVP_DigestFinal(builder->hash.get(), digest.data(), nullptr) == 1);
    stem.set_sha256(digest.data(), digest.size());
    list_holes(description, stem);
  }
  return manifest;
}

pb::TakeDescription ManifestBuilder::derive_description(TakeId take_id, WallTime now) const {
  pb::TakeDescription description;
  description.set_room_id(take_id.room_id);
  description.set_number(take_id.number);
  description.set_started_unix_ms(to_unix_ms(now));
  // A singer or a run of an app without a saved frame is unknown, so the take is never complete.
  description.set_is_interrupted(true);
  for (const auto& [member_id, builder] : stem_builders_) {
    pb::Participant& participant = *description.add_participants();
    participant.set_member_id(member_id);
    participant.set_name(fmt::format("member-{}", member_id));
  }
  pb::Segment stop_segment;
  stop_segment.set_sequence(take_id.number + 1);
  for (const auto& [sequence, bounds] : segment_bounds_) {
    pb::Segment& segment = *description.add_segments();
    segment.set_sequence(sequence);
    segment.set_start_tick(stop_segment.start_tick());
    segment.set_take_number(take_id.number);
    segment.set_start_frame_index(bounds.first);
    segment.set_left_frame_index(stop_segment.left_frame_index());
    stop_segment.set_sequence(sequence + 1);
    stop_segment.set_start_tick(segment.start_tick() + bounds.second - bounds.first);
    stop_segment.set_left_frame_index(bounds.second);
  }
  description.set_stop_sequence(stop_segment.sequence());
  *description.add_segments() = stop_segment;
  return description;
}

}  // namespace cuckoo::store
