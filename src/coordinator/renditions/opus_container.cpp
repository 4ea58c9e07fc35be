#include "base/frame.h"
#include "coordinator/export/ogg_opus_stream.h"
#include "coordinator/renditions/containers.h"
#include "coordinator/renditions/lossy_encoder.h"

namespace cuckoo::renditions {
namespace {

using exporting::OggOpusStream;

constexpr int64_t kOpusChunkPages = 5;
constexpr int64_t kOpusChunkPackets = kOpusChunkPages * OggOpusStream::kPacketsPerPage;

/// The size of the pages of that many packets (RFC 3533, section 6).
int64_t compute_page_bytes(int64_t packet_count) {
  constexpr int kPageHeaderBytes = 27;
  const int64_t packet_bytes = kOpusCodec.bitrate / 8 / (kSampleRate / kFrameSamples);
  return divide_up(packet_count, OggOpusStream::kPacketsPerPage) * kPageHeaderBytes +
         packet_count * (packet_bytes + packet_bytes / 255 + 1);
}

}  // namespace

RendererPointer create_opus_renderer(StereoReader read_samples, int64_t sample_count,
                                     const std::string& title) {
  const int64_t packet_count = kOpusCodec.get_packet_count(sample_count);
  const auto open_stream = [sample_count, comment = title.empty() ? "" : "TITLE=" + title] {
    return OggOpusStream(kOpusCodec.delay_samples, sample_count, comment, /*channel_count=*/2);
  };
  return std::make_shared<ChunkFunctionRenderer>(
      exporting::FileLayout::make_uniform(open_stream().take_pages().size(),
                                          compute_page_bytes(packet_count),
                                          compute_page_bytes(kOpusChunkPackets)),
      [=, read_samples = std::move(read_samples)](uint32_t chunk) -> Result<std::string> {
        const int64_t first = chunk * kOpusChunkPackets;
        const auto packets = encode_packets(kOpusCodec, read_samples, first,
                                            std::min(kOpusChunkPackets, packet_count - first));
        if (!packets) return packets.error();
        OggOpusStream stream = open_stream();
        if (chunk > 0) stream.skip_pages(chunk * kOpusChunkPages);
        for (const std::string& packet : *packets) stream.append_packet(packet);
        return stream.take_pages();
      });
}

}  // namespace cuckoo::renditions
