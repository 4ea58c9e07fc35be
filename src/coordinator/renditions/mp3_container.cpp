#include <boost/crc.hpp>

#include "coordinator/renditions/containers.h"
#include "coordinator/renditions/lossy_encoder.h"

namespace cuckoo::renditions {
namespace {

constexpr int64_t kMp3ChunkPackets = 200;
constexpr int64_t kMp3PacketBytes = 576;

/// A frame without audio, with LAME's tag, which gives the length and the samples to drop.
std::string make_info_frame(int64_t sample_count) {
  constexpr int64_t kLayer3At192Kbps48KhzJointStereo = 0xFFFBB444;
  constexpr int kSideInformationBytes = 32;
  constexpr int kHasAllFields = 0xF;
  constexpr int kEncoderDelaySamples = 576;
  const int64_t packet_count = kMp3Codec.get_packet_count(sample_count);
  const int64_t file_bytes = (packet_count + 1) * kMp3PacketBytes;
  std::string frame = encode_big_endian(4, {kLayer3At192Kbps48KhzJointStereo}) +
                      std::string(kSideInformationBytes, '\0') + "Info" +
                      encode_big_endian(4, {kHasAllFields, packet_count, file_bytes});
  for (int percent = 0; percent < 100; ++percent) frame += static_cast<char>(percent * 256 / 100);
  const int64_t padding =
      packet_count * kMp3Codec.frame_samples - kEncoderDelaySamples - sample_count;
  // The quality, the encoder, constant bitrate, no replay gain, the delays, and the length.
  frame += encode_big_endian(4, {0}) + "LAME3.100" + '\x01' + std::string(11, '\0') +
           encode_big_endian(3, {kEncoderDelaySamples << 12 | padding}) +
           encode_big_endian(4, {0, file_bytes}) + encode_big_endian(2, {0});
  boost::crc_16_type checksum;
  checksum.process_bytes(frame.data(), frame.size());
  frame += encode_big_endian(2, {checksum.checksum()});
  frame.resize(kMp3PacketBytes);
  return frame;
}

/// ID3v2.4, whose sizes have 7 bits a byte.
std::string make_title_tag(const std::string& title) {
  constexpr int kUtf8Encoding = 3;
  if (title.empty()) return "";
  const auto encode_size = [](int64_t size) {
    return encode_big_endian(1, {0, 0, size >> 7, size & 127});
  };
  const std::string frame = "TIT2" + encode_size(1 + std::ssize(title)) +
                            encode_big_endian(1, {0, 0, kUtf8Encoding}) + title;
  return "ID3" + encode_big_endian(1, {4, 0, 0}) + encode_size(std::ssize(frame)) + frame;
}

}  // namespace

RendererPointer create_mp3_renderer(StereoReader read_samples, int64_t sample_count,
                                    const std::string& title) {
  const int64_t packet_count = kMp3Codec.get_packet_count(sample_count);
  const std::string header = make_title_tag(title) + make_info_frame(sample_count);
  return std::make_shared<ChunkFunctionRenderer>(
      exporting::FileLayout::make_uniform(header.size(), packet_count * kMp3PacketBytes,
                                          kMp3ChunkPackets * kMp3PacketBytes),
      [=, read_samples = std::move(read_samples)](uint32_t chunk) -> Result<std::string> {
        const int64_t first = chunk * kMp3ChunkPackets;
        const auto packets = encode_packets(kMp3Codec, read_samples, first,
                                            std::min(kMp3ChunkPackets, packet_count - first));
        if (!packets) return packets.error();
        std::string bytes = chunk == 0 ? header : "";
        for (const std::string& packet : *packets) bytes += packet;
        return bytes;
      });
}

}  // namespace cuckoo::renditions
