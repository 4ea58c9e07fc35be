#include "coordinator/export/renderer_identity.h"

#include <FLAC/format.h>
#include <fmt/format.h>
#include <sndfile.h>

#include "audio/synthetic_voice.h"
#include "coordinator/export/lookahead_limiter.h"
#include "coordinator/export/opus_mix_encoder.h"
#include "protocol/crypto.h"

namespace cuckoo::exporting {
namespace {

/// Hashes a short signal after the floating-point steps of a rendering.
protocol::Key compute_arithmetic_digest() {
  std::vector<float> samples = audio::synthesize_voice(1, 10, 2);
  limit_peaks(samples);
  samples = audio::decode_stream(audio::encode_stream(samples, kOpusMixSettings));
  return protocol::compute_sha256(
      {reinterpret_cast<const uint8_t*>(samples.data()), samples.size() * sizeof(float)});
}

}  // namespace

std::string get_renderer_identity() {
  // Raise it with any change to the rendered bytes.
  constexpr int kRendererVersion = 5;
  static const protocol::Key digest = compute_arithmetic_digest();
  return fmt::format("{} {} {} {} {:02x}", kRendererVersion, opus_get_version_string(),
                     sf_version_string(), FLAC__VENDOR_STRING, fmt::join(digest, ""));
}

}  // namespace cuckoo::exporting
