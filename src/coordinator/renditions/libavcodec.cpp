#include "coordinator/renditions/libavcodec.h"

#include <dlfcn.h>
#include <fmt/core.h>

#include <memory>

extern "C" {
#include <libavcodec/avcodec.h>
}

#include "base/check.h"
#include "base/frame.h"

namespace cuckoo::renditions {
namespace {

/// libavcodec is loaded only by a process that renders, because its 130 libraries cost 26 MB and
/// 50 ms at each start (journal/audio-files.md). It decodes only its own encoders' packets.
struct Libavcodec {
  void* handle = dlopen("libavcodec.so." AV_STRINGIFY(LIBAVCODEC_VERSION_MAJOR), RTLD_LAZY);
  std::string error = handle == nullptr ? dlerror() : "";  // NOLINT(concurrency-mt-unsafe)

// NOLINTBEGIN(bugprone-macro-parentheses)
#define CUCKOO_LOAD_FUNCTION(name) \
  decltype(&::name) name = reinterpret_cast<decltype(&::name)>(dlsym(handle, #name))
  // NOLINTEND(bugprone-macro-parentheses)
  CUCKOO_LOAD_FUNCTION(av_version_info);
  CUCKOO_LOAD_FUNCTION(av_log_set_level);
  CUCKOO_LOAD_FUNCTION(av_dict_parse_string);
  CUCKOO_LOAD_FUNCTION(av_dict_free);
  CUCKOO_LOAD_FUNCTION(av_frame_alloc);
  CUCKOO_LOAD_FUNCTION(av_frame_free);
  CUCKOO_LOAD_FUNCTION(av_packet_alloc);
  CUCKOO_LOAD_FUNCTION(av_packet_free);
  CUCKOO_LOAD_FUNCTION(avcodec_find_encoder_by_name);
  CUCKOO_LOAD_FUNCTION(av_mallocz);
  CUCKOO_LOAD_FUNCTION(avcodec_find_decoder_by_name);
  CUCKOO_LOAD_FUNCTION(avcodec_send_packet);
  CUCKOO_LOAD_FUNCTION(avcodec_receive_frame);
  CUCKOO_LOAD_FUNCTION(avcodec_alloc_context3);
  CUCKOO_LOAD_FUNCTION(avcodec_free_context);
  CUCKOO_LOAD_FUNCTION(avcodec_open2);
  CUCKOO_LOAD_FUNCTION(avcodec_send_frame);
  CUCKOO_LOAD_FUNCTION(avcodec_receive_packet);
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

}  // namespace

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

Result<Stereo> decode_with_libavcodec(const char* name, std::string_view configuration,
                                      std::span<const std::string> packets) {
  const Result<const Libavcodec*> loaded = load_libavcodec();
  if (!loaded) return loaded.error();
  const Libavcodec& library = **loaded;
  const Error error{ErrorCode::kInternal, fmt::format("libavcodec's decoder {} failed", name)};
  const AVCodec* codec = library.avcodec_find_decoder_by_name(name);
  if (codec == nullptr) return error;
  const auto context =
      own_object(library.avcodec_alloc_context3(codec), library.avcodec_free_context);
  const auto frame = own_object(library.av_frame_alloc(), library.av_frame_free);
  const auto packet = own_object(library.av_packet_alloc(), library.av_packet_free);
  CUCKOO_CHECK(context && frame && packet);
  context->ch_layout = {AV_CHANNEL_ORDER_NATIVE, 2, {AV_CH_LAYOUT_STEREO}};
  if (!configuration.empty()) {
    context->extradata = static_cast<uint8_t*>(
        library.av_mallocz(configuration.size() + AV_INPUT_BUFFER_PADDING_SIZE));
    context->extradata_size = static_cast<int>(
        configuration.copy(reinterpret_cast<char*>(context->extradata), configuration.size()));
  }
  if (library.avcodec_open2(context.get(), codec, nullptr) < 0) return error;
  Stereo samples;
  for (const std::string& bytes : packets) {
    // libavcodec copies a packet that has no buffer.
    packet->data = reinterpret_cast<uint8_t*>(const_cast<char*>(bytes.data()));
    packet->size = static_cast<int>(bytes.size());
    if (library.avcodec_send_packet(context.get(), packet.get()) < 0 ||
        library.avcodec_receive_frame(context.get(), frame.get()) < 0 ||
        frame->format != AV_SAMPLE_FMT_FLTP || frame->ch_layout.nb_channels != 2)
      return error;
    for (int index = 0; std::vector<float> * channel : {&samples.left, &samples.right}) {
      const auto* values = reinterpret_cast<const float*>(frame->data[index++]);
      channel->insert(channel->end(), values, values + frame->nb_samples);
    }
  }
  return samples;
}

Result<std::string> get_libavcodec_versions() {
  const Result<const Libavcodec*> library = load_libavcodec();
  if (!library) return library.error();
  using VersionFunction = const char* (*)();
  const auto get_lame_version =
      reinterpret_cast<VersionFunction>(dlsym((*library)->handle, "get_lame_version"));
  return fmt::format("{} {}", (*library)->av_version_info(),
                     get_lame_version != nullptr ? get_lame_version() : "");
}

}  // namespace cuckoo::renditions
