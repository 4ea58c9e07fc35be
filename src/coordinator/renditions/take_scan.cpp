#include "coordinator/renditions/take_scan.h"

#include <numbers>
#include <numeric>
#include <set>

#include "coordinator/export/packet_decoder.h"
#include "coordinator/export/parallel.h"
#include "coordinator/export/stem_packets.h"

namespace cuckoo::renditions {
namespace {

/// A take is read in cells of 5 s.
constexpr uint32_t kCellFrames = 250;
constexpr size_t kMaxUnsampledCellCount = 72;
/// A larger scan reads packets again instead of keeping them in memory.
constexpr size_t kMaxKeptCellCount = 500;
constexpr size_t kSampledCellCount = 32;
/// At each end of the range, where the rendition is mixed by the sample's levels.
constexpr size_t kEndCellCount = 4;
constexpr size_t kMinCellsPerSinger = 6;
constexpr uint32_t kMaxReadFrames = 2000;

/// A quieter stem is never a voice, and a louder one always is. Between them, it needs a pitch.
constexpr double kMinVoiceLufs = -55;
constexpr double kCertainVoiceLufs = -30;
/// As ratios to the voice's power: -25 to -14 dB for a sung frame with a pitch, -6 dB without.
constexpr double kMinPitchedRatio = 0.003;
constexpr double kMaxPitchedRatio = 0.04;
constexpr double kLoudRatio = 0.25;

/// Adds one of each of `count` equal parts of `cells`, at positions without a period.
void sample_cells(std::span<const uint32_t> cells, size_t count, std::set<uint32_t>& sample) {
  count = std::min(count, cells.size());
  for (size_t part = 0; part < count; ++part) {
    const size_t first = part * cells.size() / count;
    const size_t size = (part + 1) * cells.size() / count - first;
    const double phase = std::fmod(static_cast<double>(part) * std::numbers::phi, 1);
    sample.insert(cells[first + static_cast<size_t>(phase * static_cast<double>(size))]);
  }
}

struct CellSelection {
  std::set<uint32_t> cells;
  /// The cells that have frames and are not selected, in ascending order.
  std::vector<uint32_t> skipped_cells;
};

CellSelection select_cells(const exporting::Take& take, FrameSpan range,
                           uint32_t backing_frame_count, bool allows_sample) {
  const uint32_t frame_count = exporting::get_frame_count(take.description, take.passes.stored);
  if (frame_count <= kMaxUnsampledCellCount * kCellFrames) range = {0, frame_count};
  std::vector<uint32_t> sung_cells;
  std::vector<uint32_t> backing_cells;
  std::map<MemberId, std::vector<uint32_t>> cells_by_singer;
  for (uint32_t cell = range.first / kCellFrames; cell * kCellFrames < range.end; ++cell) {
    for (const exporting::Pass& pass : take.passes.stored) {
      if (!pass.overlaps_range(cell * kCellFrames, (cell + 1) * kCellFrames)) continue;
      for (std::vector<uint32_t>* cells : {&sung_cells, &cells_by_singer[pass.member_id]}) {
        if (cells->empty() || cells->back() != cell) cells->push_back(cell);
      }
    }
    if ((sung_cells.empty() || sung_cells.back() != cell) &&
        cell * kCellFrames < backing_frame_count)
      backing_cells.push_back(cell);
  }
  CellSelection selection;
  const bool is_sampled = allows_sample && sung_cells.size() > kMaxUnsampledCellCount;
  for (const std::vector<uint32_t>* cells : {&sung_cells, &backing_cells}) {
    sample_cells(*cells,
                 is_sampled ? cells->size() * kSampledCellCount / sung_cells.size() : cells->size(),
                 selection.cells);
  }
  if (is_sampled) {
    selection.cells.insert(sung_cells.begin(), sung_cells.begin() + kEndCellCount);
    selection.cells.insert(sung_cells.end() - kEndCellCount, sung_cells.end());
  }
  const auto is_selected = [&](uint32_t cell) { return selection.cells.contains(cell); };
  for (const auto& [member_id, cells] : cells_by_singer) {
    if (std::cmp_less(std::ranges::count_if(cells, is_selected), kMinCellsPerSinger))
      sample_cells(cells, kMinCellsPerSinger, selection.cells);
  }
  std::ranges::remove_copy_if(sung_cells, std::back_inserter(selection.skipped_cells), is_selected);
  return selection;
}

/// Fills the part of `stem` that starts at the hop with `first_index`.
Status scan_span(const exporting::Take& take, MemberId member_id, FrameSpan span,
                 size_t first_index, StemScan& stem) {
  auto packets = exporting::read_stem_packets(take, member_id, span.first, span.end);
  if (!packets) return packets.error();
  std::vector<size_t> frame_indexes(packets->size() / kHopFrames);
  // The offset changes, so that a rhythm is not always met at one phase.
  for (size_t hop = 0; hop < frame_indexes.size(); ++hop)
    frame_indexes[hop] = hop * kHopFrames + hop * 2 % kHopFrames;
  std::ranges::copy(
      exporting::measure_weighted_powers(*packets, frame_indexes, get_power_weights()),
      &stem.powers[first_index]);
  if (!stem.packets.empty()) std::ranges::move(*packets, &stem.packets[first_index * kHopFrames]);
  return {};
}

/// Returns whether a stem's hop with that index in the scan has a phrase.
using PhraseTest = std::function<Result<bool>(size_t hop_index, PhraseThresholds)>;

PhraseTest make_phrase_test(const exporting::Take& take, const TakeScan& scan, MemberId member_id) {
  return [&take, &scan, member_id](size_t hop_index, PhraseThresholds thresholds) -> Result<bool> {
    const uint32_t first = scan.hops[hop_index] * kHopFrames;
    const auto packets = scan.read_packets(take, member_id, {first, first + kHopFrames});
    if (!packets) return packets.error();
    const std::vector<bool> are_in_phrase =
        find_phrase_frames(exporting::decode_packets(*packets), thresholds);
    return std::ranges::count(are_in_phrase, true) > 0;
  };
}

/// Gates from the loudest blocks down. The standard's one pass would count the room noise of a
/// singer who sings rarely.
double compute_phrase_power(std::vector<double> block_powers) {
  constexpr size_t kIgnoredLoudBlockCount = 10;
  constexpr int kIterationCount = 8;
  std::erase_if(block_powers, [](double power) { return power < to_power(kMinVoiceLufs - 10); });
  if (block_powers.empty()) return 0;
  std::ranges::sort(block_powers, std::greater());
  double power = block_powers[std::min(kIgnoredLoudBlockCount, block_powers.size() / 4)];
  for (int iteration = 0; iteration < kIterationCount; ++iteration)
    power = compute_gated_mean(block_powers, power / 10);
  return power;
}

Result<bool> is_voice(const StemScan& stem, double power, const PhraseTest& has_phrase) {
  constexpr size_t kTestedHopCount = 24;
  if (to_lufs(power) < kMinVoiceLufs) return false;
  if (to_lufs(power) > kCertainVoiceLufs) return true;
  std::vector<uint32_t> loud_indexes;
  for (size_t index = 0; index < stem.powers.size(); ++index) {
    if (stem.powers[index] > power / 2) loud_indexes.push_back(index);
  }
  std::set<uint32_t> tested_indexes;
  sample_cells(loud_indexes, kTestedHopCount, tested_indexes);
  size_t pitched_count = 0;
  for (const uint32_t index : tested_indexes) {
    const Result<bool> has_pitch = has_phrase(index, {.pitched_power = 0});
    if (!has_pitch) return has_pitch;
    pitched_count += *has_pitch ? 1 : 0;
  }
  return 3 * pitched_count > tested_indexes.size();
}

Status find_voice(std::span<const size_t> blocks, const PhraseTest& has_phrase, StemScan& stem) {
  const double power = compute_phrase_power(compute_block_powers(blocks, stem.powers));
  const Result<bool> has_voice = is_voice(stem, power, has_phrase);
  if (!has_voice) return has_voice.error();
  if (!*has_voice) return {};
  std::vector<double> powers = stem.powers;
  std::erase_if(powers, [](double hop_power) { return hop_power < 1e-12; });
  const auto noise_floor = powers.begin() + std::ssize(powers) / 20;
  std::ranges::nth_element(powers, noise_floor);
  stem.voice_power = power;
  // A hum has a pitch too.
  stem.thresholds = {static_cast<float>(std::clamp(6 * *noise_floor, kMinPitchedRatio * power,
                                                   kMaxPitchedRatio * power)),
                     static_cast<float>(kLoudRatio * power)};
  return {};
}

/// Returns the index of a hop before which the stem has no phrase.
Result<size_t> find_first_phrase(const StemScan& stem, const PhraseTest& has_phrase) {
  constexpr int kMaxTestedHopCount = 600;
  size_t index = 0;
  for (int tested_count = 0; index < stem.powers.size() && tested_count < kMaxTestedHopCount;
       ++index) {
    if (stem.powers[index] < stem.thresholds.pitched_power) continue;
    const Result<bool> is_found = has_phrase(index, stem.thresholds);
    if (!is_found) return is_found.error();
    if (*is_found) break;
    ++tested_count;
  }
  return index;
}

Result<TakeScan> scan_cells(const exporting::Take& take, const std::set<uint32_t>& cells,
                            bool keeps_packets) {
  TakeScan scan;
  std::vector<std::pair<FrameSpan, size_t>> reads;
  for (const uint32_t cell : cells) {
    const uint32_t first = cell * kCellFrames;
    if (reads.empty() || reads.back().first.end != first ||
        first - reads.back().first.first == kMaxReadFrames)
      reads.emplace_back(FrameSpan{first, first}, scan.hops.size());
    reads.back().first.end += kCellFrames;
    for (uint32_t offset = 0; offset < kCellFrames; offset += kHopFrames)
      scan.hops.push_back((first + offset) / kHopFrames);
  }
  for (const pb::Participant& participant : take.description.participants()) {
    StemScan& stem = scan.stems[participant.member_id()];
    if (keeps_packets) stem.packets.resize(scan.hops.size() * kHopFrames);
    stem.powers.resize(scan.hops.size());
  }
  const auto scan_read = [&](size_t index) {
    auto& [member_id, stem] = *std::next(scan.stems.begin(), index % scan.stems.size());
    const auto& [span, first_index] = reads[index / scan.stems.size()];
    return scan_span(take, member_id, span, first_index, stem);
  };
  const Status status =
      exporting::run_in_parallel(reads.size() * scan.stems.size(), take.thread_count, scan_read);
  if (!status) return status.error();

  const std::vector<size_t> blocks = scan.list_blocks();
  for (auto& [member_id, stem] : scan.stems) {
    const Status outcome = find_voice(blocks, make_phrase_test(take, scan, member_id), stem);
    if (!outcome) return outcome.error();
  }
  return scan;
}

Status find_first_note(const exporting::Take& take, TakeScan& scan) {
  for (const auto& [member_id, stem] : scan.stems) {
    if (stem.voice_power == 0) continue;
    const Result<size_t> index = find_first_phrase(stem, make_phrase_test(take, scan, member_id));
    if (!index) return index.error();
    scan.first_note_index =
        std::min(scan.first_note_index.value_or(UINT32_MAX),
                 scan.hops[*index < scan.hops.size() ? *index : 0] * kHopFrames);
  }
  return {};
}

}  // namespace

std::vector<size_t> TakeScan::list_blocks() const {
  std::vector<size_t> blocks;
  for (size_t index = 0; index + kBlockHops <= hops.size(); ++index) {
    if (hops[index + kBlockHops - 1] == hops[index] + kBlockHops - 1) blocks.push_back(index);
  }
  return blocks;
}

Result<std::vector<std::string>> TakeScan::read_packets(const exporting::Take& take,
                                                        MemberId member_id, FrameSpan span) const {
  const StemScan& stem = stems.at(member_id);
  if (stem.packets.empty())
    return exporting::read_stem_packets(take, member_id, span.first, span.end);
  std::vector<std::string> packets(span.end - span.first);
  for (uint32_t index = span.first; index < span.end; ++index) {
    const auto hop = std::ranges::lower_bound(hops, index / kHopFrames);
    if (hop != hops.end() && *hop == index / kHopFrames)
      packets[index - span.first] =
          stem.packets[(hop - hops.begin()) * kHopFrames + index % kHopFrames];
  }
  return packets;
}

std::vector<double> compute_block_powers(std::span<const size_t> blocks,
                                         std::span<const double> hop_powers) {
  std::vector<double> powers;
  powers.reserve(blocks.size());
  for (const size_t index : blocks) {
    const auto hops = hop_powers.subspan(index, kBlockHops);
    powers.push_back(std::accumulate(hops.begin(), hops.end(), 0.0) / kBlockHops);
  }
  return powers;
}

Result<TakeScan> scan_take(const exporting::Take& take, FrameSpan range,
                           uint32_t backing_frame_count) {
  CellSelection selection = select_cells(take, range, backing_frame_count, /*allows_sample=*/true);
  std::span<const uint32_t> skipped_cells = selection.skipped_cells;
  // A skipped cell before the sample's first note can have an earlier one, of any singer.
  for (int round = 0;; ++round) {
    Result<TakeScan> scan =
        scan_cells(take, selection.cells, selection.cells.size() <= kMaxKeptCellCount);
    if (!scan) return scan;
    if (const Status status = find_first_note(take, *scan); !status) return status.error();
    scan->is_sampled = !skipped_cells.empty();
    const auto end = std::ranges::upper_bound(
        skipped_cells, scan->first_note_index.value_or(UINT32_MAX) / kCellFrames);
    if (end == skipped_cells.begin()) return scan;
    // The added cells change the thresholds, which can move the note on. The third scan has all.
    const auto added_end = round == 0 ? end : skipped_cells.end();
    selection.cells.insert(skipped_cells.begin(), added_end);
    skipped_cells = {added_end, skipped_cells.end()};
  }
}

Result<TakeScan> scan_whole_range(const exporting::Take& take, FrameSpan range,
                                  uint32_t backing_frame_count) {
  return scan_cells(take,
                    select_cells(take, range, backing_frame_count, /*allows_sample=*/false).cells,
                    /*keeps_packets=*/false);
}

}  // namespace cuckoo::renditions
