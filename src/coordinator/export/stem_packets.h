#pragma once

#include "coordinator/export/export.h"

namespace cuckoo::exporting {

/// A 20 ms fullband CELT frame with the silence flag set (RFC 6716, section 4.3).
inline constexpr std::string_view kSilencePacket = "\xF8\xFF\xFE";

/// False if all frames have under two bytes, which decoders conceal with noise that need not decay.
bool has_audio_data(std::string_view packet);

/// Returns one 20 ms Opus packet for each position in [first_frame_index, end_frame_index): that
/// of the chosen pass, or else of the last pass in which the singer sang, or else kSilencePacket.
/// Payloads that are not 20 ms of Opus count as absent. The range has at most 2,000 positions.
Result<std::vector<std::string>> read_stem_packets(const Take& take, MemberId member_id,
                                                   uint32_t first_frame_index,
                                                   uint32_t end_frame_index);

}  // namespace cuckoo::exporting
