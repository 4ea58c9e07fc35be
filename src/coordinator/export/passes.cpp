#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "coordinator/export/export.h"
#include "protocol/api/target.h"
#include "protocol/take_timeline.h"

namespace cuckoo::exporting {
namespace {

/// Parses "SEGMENT" or "SEGMENT:START_S-END_S".
std::optional<Pass> parse_pass_choice(MemberId member_id, std::string_view text) {
  const auto parts = api::split_text(text, ':');
  if (parts.empty() || parts.size() > 2) return std::nullopt;
  const auto segment = api::parse_number<uint32_t>(parts.front());
  if (!segment) return std::nullopt;
  if (parts.size() == 1) return Pass{member_id, *segment, 0, kMaxTakeFrames};
  const auto bounds = api::split_text(parts.back(), '-');
  if (bounds.size() != 2) return std::nullopt;
  const auto start_s = api::parse_number<double>(bounds.front());
  const auto end_s = api::parse_number<double>(bounds.back());
  const bool is_range = start_s && end_s && *start_s >= 0 && *start_s < *end_s;
  if (!is_range) return std::nullopt;
  const auto to_frame_index = [](double position_s) {
    return static_cast<uint32_t>(
        std::min<double>(std::round(position_s / to_seconds(kFrameDuration)), kMaxTakeFrames));
  };
  return Pass{member_id, *segment, to_frame_index(*start_s), to_frame_index(*end_s)};
}

}  // namespace

std::vector<Pass> list_passes(const api::Take& take) {
  std::map<std::pair<MemberId, uint32_t>, Pass> passes_by_key;
  for (const api::Stem& stem : take.stems()) {
    for (const api::FrameRun& run : stem.ranges()) {
      // A stamp that no file can hold must not make the other frames unreadable.
      if (run.first_frame_index() >= kMaxTakeFrames) continue;
      const Pass first_run{stem.member_id(), run.segment(), run.first_frame_index()};
      Pass& pass =
          passes_by_key.try_emplace({stem.member_id(), run.segment()}, first_run).first->second;
      pass.first_frame_index = std::min(pass.first_frame_index, run.first_frame_index());
      pass.end_frame_index =
          std::clamp<uint64_t>(uint64_t{run.first_frame_index()} + run.frame_count(),
                               pass.end_frame_index, kMaxTakeFrames);
    }
  }
  std::vector<Pass> passes;
  passes.reserve(passes_by_key.size());
  for (const auto& [key, pass] : passes_by_key) passes.push_back(pass);
  return passes;
}

uint32_t get_frame_count(const pb::TakeDescription& description, std::span<const Pass> passes) {
  uint32_t frame_count = 1;  // Players reject a file without samples.
  for (int index = 0; index + 1 < description.segments_size(); ++index) {
    const pb::Segment& segment = description.segments(index);
    const uint32_t end_index = protocol::get_played_end(description, index);
    if (segment.take_number() != 0 && end_index > segment.start_frame_index())
      frame_count = std::max(frame_count, end_index);
  }
  for (const Pass& pass : passes) frame_count = std::max(frame_count, pass.end_frame_index);
  return frame_count;
}

Status choose_pass(PassSelection& passes, MemberId member_id, std::string_view choice) {
  const std::optional<Pass> chosen = parse_pass_choice(member_id, choice);
  if (!chosen) {
    return Error{ErrorCode::kInvalidArgument,
                 "a pass must be SEGMENT or SEGMENT:START_S-END_S, with START_S below END_S"};
  }
  const auto overlaps_choice = [&](const Pass& pass) {
    return pass.member_id == member_id && pass.segment == chosen->segment &&
           pass.overlaps_range(chosen->first_frame_index, chosen->end_frame_index);
  };
  if (std::ranges::none_of(passes.stored, overlaps_choice)) {
    return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("the singer with member id {} has no frames in pass {}", member_id, choice)};
  }
  passes.chosen.push_back(*chosen);
  return {};
}

}  // namespace cuckoo::exporting
