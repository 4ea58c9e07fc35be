// Fragmented MP4 (ISO/IEC 14496-12). A plain MP4 lists the size of every packet before the first,
// and AAC's sizes vary. Here each fragment lists its own, and is padded to the size in the index.

#include <span>

#include "base/frame.h"
#include "coordinator/renditions/containers.h"
#include "coordinator/renditions/lossy_encoder.h"

namespace cuckoo::renditions {
namespace {

constexpr int64_t kFragmentPackets = 225;
/// FFmpeg ignores an edit that skips the encoder's delay, so that packet is left out instead. The
/// first 21 ms then fade in.
constexpr int64_t kDelayPackets = 1;
constexpr int kTrackId = 1;

std::string encode_u16(std::initializer_list<int64_t> values) {
  return encode_big_endian(2, values);
}
std::string encode_u32(std::initializer_list<int64_t> values) {
  return encode_big_endian(4, values);
}

std::string make_box(std::string_view type, const std::string& content) {
  return encode_u32({8 + std::ssize(content)}).append(type).append(content);
}

std::string make_descriptor(int tag, const std::string& content) {
  return encode_big_endian(1, {tag, std::ssize(content)}) + content;
}

std::string make_sample_table() {
  constexpr int kMpeg4Audio = 0x40;
  constexpr int kAudioStream = 0x15;
  constexpr int kDecoderBufferBytes = 1536;
  const std::string decoder_config =
      encode_big_endian(1, {kMpeg4Audio, kAudioStream}) +
      encode_big_endian(3, {kDecoderBufferBytes}) +
      encode_u32({2 * int64_t{kAacCodec.bitrate}, kAacCodec.bitrate}) +
      make_descriptor(5, std::string(kAacConfiguration));
  const std::string stream =
      make_descriptor(3, encode_big_endian(3, {0}) + make_descriptor(4, decoder_config) +
                             make_descriptor(6, "\x02"));
  // The data reference, the channel count, the sample size and the sample rate.
  const std::string entry = encode_u16({0, 0, 0, 1, 0, 0, 0, 0, 2, 16, 0, 0, kSampleRate, 0}) +
                            make_box("esds", encode_u32({0}) + stream);
  return make_box(
      "stbl", make_box("stsd", encode_u32({0, 1}) + make_box("mp4a", entry)) +
                  make_box("stts", encode_u32({0, 0})) + make_box("stsc", encode_u32({0, 0})) +
                  make_box("stsz", encode_u32({0, 0, 0})) + make_box("stco", encode_u32({0, 0})));
}

std::string make_title_box(const std::string& title) {
  constexpr int kUtf8Type = 1;
  if (title.empty()) return "";
  const std::string handler =
      make_box("hdlr", encode_u32({0, 0}) + "mdirappl" + encode_u32({0, 0}) + '\0');
  const std::string item =
      make_box("\251nam", make_box("data", encode_u32({kUtf8Type, 0}) + title));
  return make_box("udta", make_box("meta", encode_u32({0}) + handler + make_box("ilst", item)));
}

/// The track's boxes have no duration, because players add the fragments to it. Tag editors then
/// read that of mvhd.
std::string make_movie_box(int64_t sample_count, const std::string& title) {
  constexpr int kFixedOne = 0x10000;
  constexpr int kFullVolume = 0x0100;
  constexpr int kEnabledInMovie = 3;
  constexpr int kUndeterminedLanguage = 0x55C4;
  const std::string matrix = encode_u32({kFixedOne, 0, 0, 0, kFixedOne, 0, 0, 0, 0x40000000});
  const std::string movie_header = encode_u32({0, 0, 0, kSampleRate, sample_count, kFixedOne}) +
                                   encode_u16({kFullVolume, 0, 0, 0, 0, 0}) + matrix +
                                   encode_u32({0, 0, 0, 0, 0, 0, kTrackId + 1});
  const std::string track_header = encode_u32({kEnabledInMovie, 0, 0, kTrackId, 0, 0, 0, 0}) +
                                   encode_u16({0, 0, kFullVolume, 0}) + matrix + encode_u32({0, 0});
  const std::string edits = make_box("elst", encode_u32({0, 1, sample_count, 0, kFixedOne}));
  const std::string data_reference =
      make_box("dref", encode_u32({0, 1}) + make_box("url ", encode_u32({1})));
  const std::string media =
      make_box("mdhd",
               encode_u32({0, 0, 0, kSampleRate, 0}) + encode_u16({kUndeterminedLanguage, 0})) +
      make_box("hdlr", encode_u32({0, 0}) + "soun" + encode_u32({0, 0, 0}) + '\0') +
      make_box("minf", make_box("smhd", encode_u32({0, 0})) + make_box("dinf", data_reference) +
                           make_sample_table());
  const std::string extends =
      make_box("mehd", encode_u32({0, sample_count})) +
      make_box("trex", encode_u32({0, kTrackId, 1, kAacCodec.frame_samples, 0, 0}));
  return make_box("moov",
                  make_box("mvhd", movie_header) +
                      make_box("trak", make_box("tkhd", track_header) + make_box("edts", edits) +
                                           make_box("mdia", media)) +
                      make_box("mvex", extends) + make_title_box(title));
}

/// Everything of a fragment before its packets.
std::string make_fragment_header(uint32_t fragment, std::span<const std::string> packets,
                                 int64_t payload_bytes) {
  constexpr int kOffsetsFromMoof = 0x020000;
  constexpr int kHasOffsetAndSizes = 0x000201;
  std::string sizes;
  for (const std::string& packet : packets) sizes += encode_u32({std::ssize(packet)});
  const auto make_header = [&](int64_t data_offset) {
    const std::string track =
        make_box("tfhd", encode_u32({kOffsetsFromMoof, kTrackId})) +
        make_box("tfdt", encode_u32({0, fragment * kFragmentPackets * kAacCodec.frame_samples})) +
        make_box("trun",
                 encode_u32({kHasOffsetAndSizes, std::ssize(packets), data_offset}) + sizes);
    return make_box("moof",
                    make_box("mfhd", encode_u32({0, fragment + 1})) + make_box("traf", track)) +
           encode_u32({8 + payload_bytes}) + "mdat";
  };
  return make_header(std::ssize(make_header(0)));
}

/// 4% and two of the largest packets above the mean.
int64_t get_payload_capacity(int64_t packet_count) {
  return packet_count * kAacCodec.frame_samples * kAacCodec.bitrate / 8 / kSampleRate * 104 / 100 +
         3072;
}

Result<std::string> render_fragment(const StereoReader& read_samples, uint32_t fragment,
                                    int64_t packet_count) {
  constexpr int kMinBitrate = 32'000;
  const int64_t capacity = get_payload_capacity(packet_count);
  for (LossyCodec codec = kAacCodec; codec.bitrate >= kMinBitrate;
       codec.bitrate -= codec.bitrate / 8) {
    const auto packets = encode_packets(codec, read_samples,
                                        kDelayPackets + fragment * kFragmentPackets, packet_count);
    if (!packets) return packets.error();
    std::string bytes = make_fragment_header(fragment, *packets, capacity);
    const size_t fragment_bytes = bytes.size() + capacity;
    for (const std::string& packet : *packets) bytes += packet;
    if (bytes.size() <= fragment_bytes) return bytes.append(fragment_bytes - bytes.size(), '\0');
  }
  return Error{ErrorCode::kInternal, "the AAC packets of a fragment exceed its size"};
}

}  // namespace

RendererPointer create_m4a_renderer(StereoReader read_samples, int64_t sample_count,
                                    const std::string& title) {
  constexpr int64_t kStartsWithAccessPoint = 0x90000000;
  const auto count_packets = [total = kAacCodec.get_packet_count(sample_count) -
                                      kDelayPackets](int64_t fragment) {
    return std::min(kFragmentPackets, total - fragment * kFragmentPackets);
  };
  exporting::FileLayout layout{.is_concurrent = true};
  std::string references;
  for (int64_t end = 0; count_packets(layout.chunk_count) > 0; ++layout.chunk_count) {
    const int64_t packet_count = count_packets(layout.chunk_count);
    const int64_t size = std::ssize(make_fragment_header(0, {}, 0)) + 4 * packet_count +
                         get_payload_capacity(packet_count);
    references +=
        encode_u32({size, packet_count * kAacCodec.frame_samples, kStartsWithAccessPoint});
    layout.chunk_ends.push_back(end += size);
  }
  const std::string header =
      make_box("ftyp", "M4A " + encode_u32({0}) + "M4A isomiso6mp41") +
      make_movie_box(sample_count, title) +
      make_box("sidx",
               encode_u32({0, kTrackId, kSampleRate, 0, 0, layout.chunk_count}) + references);
  for (uint64_t& end : layout.chunk_ends) end += header.size();
  return std::make_shared<ChunkFunctionRenderer>(
      std::move(layout), [=, read_samples = std::move(read_samples)](uint32_t chunk) {
        Result<std::string> bytes = render_fragment(read_samples, chunk, count_packets(chunk));
        if (bytes && chunk == 0) bytes->insert(0, header);
        return bytes;
      });
}

}  // namespace cuckoo::renditions
