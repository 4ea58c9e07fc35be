// Links: cuckoo_audio cuckoo_celt
// Parses the input as a CELT frame and encodes the result again, with libopus as the oracle for
// the final range in both directions.

#include <algorithm>
#include <cmath>

#include "audio/celt/frame_decoder.h"
#include "audio/celt/frame_encoder.h"
#include "audio/opus_codec.h"
#include "base/check.h"

namespace {

uint32_t decode_final_range(cuckoo::ByteSpan packet) {
  static cuckoo::audio::Decoder reference;
  cuckoo::audio::PcmFrame samples;
  CUCKOO_CHECK(reference.decode_frame(packet, samples));
  return reference.get_final_range();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  static celt::FrameDecoder decoder(1);
  static celt::FrameEncoder encoder;
  celt::OpenedFrame frame;
  if (size < 2 || size >= kMaxPayloadBytes) return 0;
  celt::FrameOpener opener;
  celt::PerBand<float> energies{};
  opener.add_frame({data, size}, energies, frame);
  opener.finish_batch();
  if (!frame.is_valid) return 0;

  audio::Packet packet(size + 1, celt::kTocByte);
  std::copy_n(data, size, &packet[1]);
  celt::Spectrum spectrum{};
  decoder.add_frame(frame, spectrum, energies);
  decoder.finish_batch();
  const uint32_t final_range =
      frame.is_silence ? frame.decoder_state.range : decoder.get_final_range(0);
  CUCKOO_CHECK(final_range == decode_final_range(packet));
  CUCKOO_CHECK(std::ranges::all_of(spectrum.bins, [](float bin) { return std::isfinite(bin); }));

  std::array<uint8_t, kNominalPayloadBytes> encoded;
  // Equal means make the spectrum decide which bands the encoder boosts.
  celt::MeanPowers mean_powers;
  mean_powers.values.fill(1e-6F);
  mean_powers.values[celt::kBandCount] = 1;
  encoder.add_frame(spectrum, mean_powers, encoded);
  encoder.finish_batch();
  CUCKOO_CHECK(encoder.get_final_range(0) == decode_final_range(encoded));
  return 0;
}
