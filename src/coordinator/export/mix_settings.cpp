#include "coordinator/export/mix_settings.h"

#include <fmt/core.h>

#include <set>

namespace cuckoo::exporting {
namespace {

constexpr int kMaxFadeMs = 30'000;
constexpr int kMaxPassChoices = 32;
constexpr int64_t kFrameMs = kFrameDuration / 1ms;

struct FieldRange {
  std::string_view name;
  double value;
  int64_t minimum;
  int64_t maximum;
};

Status validate_fields(std::string_view prefix, std::initializer_list<FieldRange> fields) {
  for (const auto& [name, value, minimum, maximum] : fields) {
    if (value >= static_cast<double>(minimum) && value <= static_cast<double>(maximum)) continue;
    return Error{ErrorCode::kInvalidArgument, fmt::format("{}{} is {}; expected {} to {}", prefix,
                                                          name, value, minimum, maximum)};
  }
  return {};
}

Status validate_singer(const api::SingerMix& singer, const api::Take& take,
                       const std::string& prefix) {
  const auto& participants = take.description().participants();
  if (std::ranges::count(participants, singer.member_id(), &pb::Participant::member_id) == 0) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{}member_id is {}, which is no singer of the take", prefix,
                             singer.member_id())};
  }
  Status status =
      validate_fields(prefix, {{"gain_db", singer.gain_db(), kSilentGainDb, kMaxMixGainDb},
                               {"pan", singer.pan(), -1, 1},
                               {"offset_ms", 1.0 * singer.offset_ms(), -kMaxOffsetMs, kMaxOffsetMs},
                               {"passes.length", 1.0 * singer.passes_size(), 0, kMaxPassChoices}});
  if (!status) return status;
  const std::vector<Pass> passes = list_passes(take);
  for (const api::PassChoice& choice : singer.passes()) {
    const Pass chosen = to_pass(singer.member_id(), choice);
    const auto is_chosen = [&](const Pass& pass) {
      return pass.member_id == chosen.member_id && pass.segment == chosen.segment &&
             pass.overlaps_range(chosen.first_frame_index, chosen.end_frame_index);
    };
    if (std::ranges::any_of(passes, is_chosen)) continue;
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{}passes: the singer has no frames of segment {} in that range",
                             prefix, choice.segment())};
  }
  return {};
}

}  // namespace

Pass to_pass(MemberId member_id, const api::PassChoice& choice) {
  return {member_id, choice.segment(), static_cast<uint32_t>(choice.start_ms() / kFrameMs),
          choice.has_end_ms() ? static_cast<uint32_t>(choice.end_ms() / kFrameMs) : kMaxTakeFrames};
}

Status validate_mix(const api::Mix& mix, const api::Take& take) {
  const int64_t take_ms = take.frame_count() * kFrameMs;
  const int64_t end_ms = mix.has_trim_end_ms() ? mix.trim_end_ms() : take_ms;
  Status status =
      validate_fields("", {{"backing_gain_db", mix.backing_gain_db(), kSilentGainDb, kMaxMixGainDb},
                           {"trim_end_ms", static_cast<double>(end_ms), kFrameMs, take_ms},
                           {"trim_start_ms", 1.0 * mix.trim_start_ms(), 0, end_ms - kFrameMs},
                           {"fade_in_ms", 1.0 * mix.fade_in_ms(), 0, kMaxFadeMs},
                           {"fade_out_ms", 1.0 * mix.fade_out_ms(), 0, kMaxFadeMs}});
  std::set<MemberId> member_ids;
  for (int index = 0; index < mix.singers_size() && status; ++index) {
    const api::SingerMix& singer = mix.singers(index);
    const std::string prefix = fmt::format("singers[{}].", index);
    if (!member_ids.insert(singer.member_id()).second) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("{}member_id {} is listed twice", prefix, singer.member_id())};
    }
    status = validate_singer(singer, take, prefix);
  }
  return status;
}

}  // namespace cuckoo::exporting
