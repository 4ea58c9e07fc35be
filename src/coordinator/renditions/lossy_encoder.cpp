#include "coordinator/renditions/lossy_encoder.h"

#include <dlfcn.h>
#include <fmt/core.h>

extern "C" {
#include <libavcodec/avcodec.h>
}

#include "audio/opus_codec.h"
#include "base/check.h"

namespace cuckoo::renditions {
namespace {

/// An encoder decides a frame's windows from its neighbours. With this many on each side, two
/// encoders agree on them where their packets meet.
constexpr int kContextFrames = 4;

/// libavcodec is loaded only by a process that renders, because its 130 libraries cost 26 MB and
/// 50 ms at each start (journal/audio-files.md). It gets only samples, and parses nothing.
struct Libavcodec {
  void* handle = dlopen("libavcodec.so." AV_STRINGIFY(LIBAVCODEC_VERSION_MAJOR), RTLD_LAZY);
  std::string error = handle == nullptr ? dlerror() : "";  // NOLINT(concurrency-mt-unsafe)

#define CUCKOO_LOAD_FUNCTION(name) \
  decltype(&::name) name = reinterpret_cast<decltype(&::name)>(dlsym(handle, #name))
  // NOLINTBEGIN(bugprone-macro-parentheses)
  CUCKOO_LOAD_FUNCTION(av_version_info);
  CUCKOO_LOAD_FUNCTION(av_log_set_level);
  CUCKOO_LOAD_FUNCTION(av_dict_parse_string);
  CUCKOO_LOAD_FUNCTION(av_dict_free);
  CUCKOO_LOAD_FUNCTION(av_frame_alloc);
  CUCKOO_LOAD_FUNCTION(av_frame_free);
  CUCKOO_LOAD_FUNCTION(av_packet_alloc);
  CUCKOO_LOAD_FUNCTION(av_packet_free);
  CUCKOO_LOAD_FUNCTION(avcodec_find_encoder_by_name);
  CUCKOO_LOAD_FUNCTION(avcodec_alloc_context3);
  CUCKOO_LOAD_FUNCTION(avcodec_free_context);
  CUCKOO_LOAD_FUNCTION(avcodec_open2);
  CUCKOO_LOAD_FUNCTION(avcodec_send_frame);
  CUCKOO_LOAD_FUNCTION(avcodec_receive_packet);
  // NOLINTEND(bugprone-macro-parentheses)
#undef CUCKOO_LOAD_FUNCTION
};

Result<const Libavcodec*> load_libavcodec() {
  static const Libavcodec library = [] {
    Libavcodec loaded;
    if (loaded.handle != nullptr) loaded.av_log_set_level(AV_LOG_QUIET);
    return loaded;
  }();
  if (library.handle != nullptr) return &library;
  return Error{ErrorCode::kInternal, "cannot load libavcodec: " + library.error};
}

/// Owns an object that libavcodec frees through a pointer to its pointer.
template <typename T>
auto own_object(T* object, void (*free_object)(T**)) {
  const auto deleter = [free_object](T* pointer) { free_object(&pointer); };
  return std::unique_ptr<T, decltype(deleter)>(object, deleter);
}

Result<std::vector<std::string>> encode_with_libavcodec(const char* name, const char* options,
                                                        const Stereo& samples, int bitrate) {
  const Result<const Libavcodec*> loaded = load_libavcodec();
  if (!loaded) return loaded.error();
  const Libavcodec& library = **loaded;
  const Error error{ErrorCode::kInternal, fmt::format("libavcodec's encoder {} failed", name)};
  const AVCodec* codec = library.avcodec_find_encoder_by_name(name);
  if (codec == nullptr) return error;
  const auto context =
      own_object(library.avcodec_alloc_context3(codec), library.avcodec_free_context);
  const auto frame = own_object(library.av_frame_alloc(), library.av_frame_free);
  const auto packet = own_object(library.av_packet_alloc(), library.av_packet_free);
  CUCKOO_CHECK(context && frame && packet);
  context->bit_rate = bitrate;
  context->sample_rate = frame->sample_rate = kSampleRate;
  context->sample_fmt = AV_SAMPLE_FMT_FLTP;
  context->ch_layout = frame->ch_layout = {AV_CHANNEL_ORDER_NATIVE, 2, {AV_CH_LAYOUT_STEREO}};
  context->flags |= AV_CODEC_FLAG_BITEXACT;
  AVDictionary* dictionary = nullptr;
  library.av_dict_parse_string(&dictionary, options, "=", ",", 0);
  const int open_result = library.avcodec_open2(context.get(), codec, &dictionary);
  library.av_dict_free(&dictionary);
  if (open_result < 0) return error;

  frame->format = AV_SAMPLE_FMT_FLTP;
  frame->nb_samples = context->frame_size;
  frame->linesize[0] = context->frame_size * static_cast<int>(sizeof(float));
  std::vector<std::string> packets;
  for (frame->pts = 0; frame->pts <= std::ssize(samples.left); frame->pts += context->frame_size) {
    // libavcodec copies the samples of a frame that has no buffer. Null flushes the encoder.
    frame->data[0] =
        reinterpret_cast<uint8_t*>(const_cast<float*>(samples.left.data() + frame->pts));
    frame->data[1] =
        reinterpret_cast<uint8_t*>(const_cast<float*>(samples.right.data() + frame->pts));
    const bool is_end = frame->pts == std::ssize(samples.left);
    if (library.avcodec_send_frame(context.get(), is_end ? nullptr : frame.get()) < 0) return error;
    while (library.avcodec_receive_packet(context.get(), packet.get()) == 0)
      packets.emplace_back(packet->data, packet->data + packet->size);
  }
  if (packets.size() < samples.left.size() / context->frame_size) return error;
  return packets;
}

Result<std::vector<std::string>> encode_aac(const Stereo& samples, int bitrate, int) {
  return encode_with_libavcodec("aac", "aac_coder=fast,aac_pns=0,aac_is=0,aac_tns=0,cutoff=18000",
                                samples, bitrate);
}

Result<std::vector<std::string>> encode_mp3(const Stereo& samples, int bitrate, int) {
  // Without the bit reservoir, no frame has bytes in another.
  return encode_with_libavcodec("libmp3lame", "reservoir=0,compression_level=7", samples, bitrate);
}

Result<std::vector<std::string>> encode_opus(const Stereo& samples, int bitrate, int joint_index) {
  // The pitch filter, which would carry over from packet to packet, starts at complexity 5.
  constexpr int kComplexity = 1;
  const std::unique_ptr<OpusEncoder, decltype(&opus_encoder_destroy)> encoder(
      opus_encoder_create(kSampleRate, 2, OPUS_APPLICATION_RESTRICTED_LOWDELAY, nullptr),
      opus_encoder_destroy);
  CUCKOO_CHECK(encoder != nullptr);
  opus_encoder_ctl(encoder.get(), OPUS_SET_BITRATE(bitrate));
  opus_encoder_ctl(encoder.get(), OPUS_SET_VBR(0));
  opus_encoder_ctl(encoder.get(), OPUS_SET_COMPLEXITY(kComplexity));
  const std::vector<float> interleaved = samples.interleave_channels();
  const int packet_size = bitrate / 8 / (kSampleRate / kFrameSamples);
  std::vector<std::string> packets(samples.left.size() / kFrameSamples,
                                   std::string(packet_size, '\0'));
  for (int index = 0; index < std::ssize(packets); ++index) {
    opus_encoder_ctl(encoder.get(), OPUS_SET_PREDICTION_DISABLED(index == joint_index ? 1 : 0));
    if (opus_encode_float(encoder.get(), &interleaved[size_t{2} * kFrameSamples * index],
                          kFrameSamples, reinterpret_cast<uint8_t*>(packets[index].data()),
                          packet_size) != packet_size)
      return Error{ErrorCode::kInternal, "libopus did not fill a packet"};
  }
  return packets;
}

}  // namespace

const LossyCodec kAacCodec{1024, 1024, 192'000, encode_aac};
// LAME's delay, and a decoder's.
const LossyCodec kMp3Codec{1152, 576 + 529, 192'000, encode_mp3};
const LossyCodec kOpusCodec{kFrameSamples, audio::kCodecDelaySamples, 160'000, encode_opus};

Result<std::vector<std::string>> encode_packets(const LossyCodec& codec,
                                                const StereoReader& read_samples, int64_t first,
                                                int64_t count) {
  const Result<Stereo> samples = read_samples((first - kContextFrames) * codec.frame_samples,
                                              (count + 2 * kContextFrames) * codec.frame_samples);
  if (!samples) return samples.error();
  auto packets = codec.encode_frames(*samples, codec.bitrate, kContextFrames);
  if (!packets) return packets;
  packets->erase(packets->begin(), packets->begin() + kContextFrames);
  packets->resize(count);
  return packets;
}

Result<std::string> describe_lossy_libraries() {
  const Result<const Libavcodec*> library = load_libavcodec();
  if (!library) return library.error();
  using VersionFunction = const char* (*)();
  const auto get_lame_version =
      reinterpret_cast<VersionFunction>(dlsym((*library)->handle, "get_lame_version"));
  return fmt::format("{} {} {}", (*library)->av_version_info(),
                     get_lame_version != nullptr ? get_lame_version() : "",
                     opus_get_version_string());
}

}  // namespace cuckoo::renditions
