// `cuckoo-decode` is the child process behind audio::open_audio_file. It is a separate program so
// that nodes do not load libavformat, and so that no uploaded file can crash a coordinator.
// See journal/audio-files.md.

#include <fmt/core.h>
#include <sys/resource.h>

#include "app/decoder/file_decoder.h"
#include "platform/sandbox/sandbox.h"

int main(int argument_count, char** arguments) {
#ifndef CUCKOO_HAS_SHADOW_MEMORY
  constexpr rlim_t kMaxHeapBytes = 256 << 20;
  const rlimit heap_limit{kMaxHeapBytes, kMaxHeapBytes};
  setrlimit(RLIMIT_DATA, &heap_limit);
  using cuckoo::platform::SandboxProfile;
  if (const cuckoo::Status status = enter_sandbox(SandboxProfile::kDecoder); !status) {
    fmt::print(stderr, "{}", status.error().message);
    return 1;
  }
#endif
  using cuckoo::decoder::OutputSignal;
  const std::string_view flag = argument_count > 1 ? arguments[1] : "";
  OutputSignal signal = OutputSignal::kMix;
  if (flag == "--mid") signal = OutputSignal::kMid;
  if (flag == "--side") signal = OutputSignal::kSide;
  const cuckoo::Status status = cuckoo::decoder::decode_standard_input(signal);
  if (!status) fmt::print(stderr, "{}", status.error().message);
  return status && std::fflush(stdout) == 0 ? 0 : 1;
}
