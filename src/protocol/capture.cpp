#include "protocol/capture.h"

#include <fmt/core.h>
#include <xxhash.h>

namespace cuckoo::protocol {
namespace {

/// Each version can make a revision of the take.
constexpr uint32_t kMaxDeclarationVersion = 255;
/// Leaves room for refusals to split ranges.
constexpr int kMaxListedRanges = kMaxDeclaredRanges - 256;

Error make_capture_error(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

Stamp get_range_end(const pb::FrameRange& range) {
  return {range.segment(), range.first_frame_index() + range.frame_count()};
}

/// Checks that successive ranges are in stamp order and within the limit on song positions.
class RangeOrderChecker {
 public:
  Status check_range(uint32_t segment, uint32_t first_frame_index, uint64_t frame_count) {
    if (segment == 0 || frame_count == 0 ||
        first_frame_index + frame_count > kMaxCapturedFrameIndex) {
      return make_capture_error(fmt::format(
          "a range has segment {}, first_frame_index {} and {} frames; expected a segment above 0, "
          "at least 1 frame, and frame indexes below {}",
          segment, first_frame_index, frame_count, kMaxCapturedFrameIndex));
    }
    if (Stamp{segment, first_frame_index} < end_) {
      return make_capture_error(
          fmt::format("the range at segment {}, frame index {} does not follow the previous range",
                      segment, first_frame_index));
    }
    end_ = {segment, static_cast<uint32_t>(first_frame_index + frame_count)};
    return {};
  }

 private:
  Stamp end_;
};

Status check_ranges(const FrameRanges& ranges, int max_range_count = kMaxDeclaredRanges) {
  if (ranges.size() > max_range_count) {
    return make_capture_error(
        fmt::format("a list has {} ranges; the limit is {}", ranges.size(), max_range_count));
  }
  RangeOrderChecker checker;
  for (const pb::FrameRange& range : ranges) {
    Status status =
        checker.check_range(range.segment(), range.first_frame_index(), range.frame_count());
    if (!status) return status;
  }
  return {};
}

Status check_declaration(const pb::CaptureDeclaration& declaration) {
  if (declaration.instance_id() == 0 || declaration.version() == 0)
    return make_capture_error("the declaration's instance_id and version must not be 0");
  if (declaration.version() > kMaxDeclarationVersion) {
    return make_capture_error(fmt::format("the declaration's version is {}; the limit is {}",
                                          declaration.version(), kMaxDeclarationVersion));
  }
  for (const auto* ranges : {&declaration.verified_ranges(), &declaration.unverified_ranges()}) {
    if (Status status = check_ranges(*ranges, kMaxVerifiedRanges); !status) return status;
  }
  return check_ranges(declaration.ranges());
}

Status check_upload(const pb::UploadRequest& upload) {
  if (upload.take_number() == 0) return make_capture_error("take_number must not be 0");
  RangeOrderChecker checker;
  size_t frame_count = 0;
  for (const pb::UploadRequest::Run& run : upload.runs()) {
    Status status =
        checker.check_range(run.segment(), run.first_frame_index(), run.payloads_size());
    if (!status) return status;
    frame_count += run.payloads_size();
    for (const std::string& payload : run.payloads()) {
      if (!payload.empty() && payload.size() <= kMaxPayloadBytes) continue;
      return make_capture_error(fmt::format("a payload has {} bytes; expected 1 to {}",
                                            payload.size(), kMaxPayloadBytes));
    }
  }
  if (frame_count > kMaxUploadFrames) {
    return make_capture_error(
        fmt::format("the upload has {} frames; the limit is {}", frame_count, kMaxUploadFrames));
  }
  if (!upload.counted_ranges().empty() && (frame_count > 0 || upload.has_declaration()))
    return make_capture_error("a request with counted_ranges must have no runs and no declaration");
  if (Status status = check_ranges(upload.counted_ranges()); !status) return status;
  return upload.has_declaration() ? check_declaration(upload.declaration()) : Status();
}

template <typename Message>
Result<Message> parse_checked(ByteSpan bytes, Status (*check_message)(const Message&)) {
  Message message;
  if (bytes.size() > kMaxUploadBytes ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_capture_error(fmt::format("expected a serialized {} of at most {} bytes",
                                          message.GetTypeName(), kMaxUploadBytes));
  }
  message.DiscardUnknownFields();
  if (const Status status = check_message(message); !status) return status.error();
  return message;
}

}  // namespace

uint64_t hash_frame(uint32_t segment, uint32_t frame_index, ByteSpan payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(),
                              uint64_t{segment} << 32 | frame_index);
}

void append_position(FrameRanges& ranges, uint32_t segment, uint32_t frame_index) {
  if (ranges.empty() || ranges.rbegin()->segment() != segment ||
      ranges.rbegin()->first_frame_index() + ranges.rbegin()->frame_count() != frame_index) {
    pb::FrameRange& range = *ranges.Add();
    range.set_segment(segment);
    range.set_first_frame_index(frame_index);
  }
  ranges.rbegin()->set_frame_count(ranges.rbegin()->frame_count() + 1);
}

StampInterval get_unlisted_interval(const pb::CaptureDeclaration& declaration) {
  const Stamp begin =
      declaration.ranges().empty() ? Stamp() : get_range_end(*declaration.ranges().rbegin());
  return {begin, std::max(begin, get_range_end(declaration.last_unlisted_frame()))};
}

void add_declared_frame(pb::CaptureDeclaration& declaration, Stamp stamp, ByteSpan payload) {
  if (declaration.ranges_size() < kMaxListedRanges && !declaration.has_last_unlisted_frame()) {
    append_position(*declaration.mutable_ranges(), stamp.segment, stamp.frame_index);
  } else {
    pb::FrameRange& last = *declaration.mutable_last_unlisted_frame();
    last.set_segment(stamp.segment);
    last.set_first_frame_index(stamp.frame_index);
    last.set_frame_count(1);
  }
  declaration.set_frame_hash_sum(declaration.frame_hash_sum() +
                                 hash_frame(stamp.segment, stamp.frame_index, payload));
}

void add_verified_frame(pb::CaptureDeclaration& declaration, Stamp stamp) {
  FrameRanges& ranges = *declaration.mutable_verified_ranges();
  append_position(ranges, stamp.segment, stamp.frame_index);
  if (ranges.size() > kMaxVerifiedRanges) ranges.RemoveLast();
}

void add_unverified_frame(pb::CaptureDeclaration& declaration, Stamp stamp) {
  FrameRanges& ranges = *declaration.mutable_unverified_ranges();
  if (declaration.needs_timing_verification() ||
      (!ranges.empty() &&
       Stamp{stamp.segment, stamp.frame_index} < get_range_end(*ranges.rbegin())))
    return;
  append_position(ranges, stamp.segment, stamp.frame_index);
  if (ranges.size() <= kMaxVerifiedRanges) return;
  ranges.Clear();
  declaration.set_needs_timing_verification(true);
}

void remove_declared_frame(pb::CaptureDeclaration& declaration, Stamp stamp, ByteSpan payload) {
  if (get_unlisted_interval(declaration).contains_stamp(stamp)) {
    return declaration.set_frame_hash_sum(declaration.frame_hash_sum() -
                                          hash_frame(stamp.segment, stamp.frame_index, payload));
  }
  FrameRanges remaining;
  const auto keep_range = [&](uint32_t segment, uint32_t first_frame_index, uint32_t frame_count) {
    if (frame_count == 0) return;
    pb::FrameRange& range = *remaining.Add();
    range.set_segment(segment);
    range.set_first_frame_index(first_frame_index);
    range.set_frame_count(frame_count);
  };
  for (const pb::FrameRange& range : declaration.ranges()) {
    const uint32_t offset = stamp.frame_index - range.first_frame_index();
    if (range.segment() != stamp.segment || offset >= range.frame_count()) {
      *remaining.Add() = range;
      continue;
    }
    keep_range(range.segment(), range.first_frame_index(), offset);
    keep_range(range.segment(), stamp.frame_index + 1, range.frame_count() - offset - 1);
    declaration.set_frame_hash_sum(declaration.frame_hash_sum() -
                                   hash_frame(stamp.segment, stamp.frame_index, payload));
  }
  *declaration.mutable_ranges() = std::move(remaining);
}

Result<pb::CaptureDeclaration> parse_declaration(ByteSpan bytes) {
  return parse_checked(bytes, check_declaration);
}

Result<pb::UploadRequest> parse_upload(ByteSpan bytes) {
  return parse_checked(bytes, check_upload);
}

}  // namespace cuckoo::protocol
