#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
#include <libavutil/opt.h>
#include <libswresample/swresample.h>
}

#include <fmt/core.h>

#include <array>
#include <memory>

#include "base/result.h"

namespace cuckoo::decoder {

template <auto kFree>
struct LibavDeleter {
  void operator()(auto* object) const { kFree(&object); }
};
template <typename T, auto kFree>
using LibavPointer = std::unique_ptr<T, LibavDeleter<kFree>>;

inline Error make_file_error(std::string cause) {
  return {ErrorCode::kInvalidArgument, std::move(cause)};
}

inline Error make_libav_error(std::string_view cause, int code) {
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  av_strerror(code, text.data(), text.size());
  return make_file_error(fmt::format("{} ({})", cause, text.data()));
}

inline Error make_corruption_error(double time_s, int code) {
  return make_libav_error(fmt::format("it is corrupt at {:.1f} s", time_s), code);
}

inline void print_warning(std::string_view text) { fmt::print(stderr, "warning: {}\n", text); }

}  // namespace cuckoo::decoder
