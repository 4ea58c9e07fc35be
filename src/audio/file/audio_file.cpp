#include "audio/file/audio_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <sndfile.hh>
#include <sstream>

#include "base/check.h"
#include "base/frame.h"
#include "platform/files.h"
#include "platform/server/child_process.h"

namespace cuckoo::audio {
namespace {

using platform::FileDescriptor;
using Stream = std::unique_ptr<FILE, decltype([](FILE* stream) { std::fclose(stream); })>;

constexpr int64_t kMaxFileSeconds = 3600;
constexpr int64_t kBlockSamples = 4096;

Error make_read_error(std::string_view name, std::string_view cause) {
  return {ErrorCode::kInvalidArgument, fmt::format("cannot read audio file {}: {}", name, cause)};
}

/// Reads the output of a `cuckoo-decode` process.
class DecoderProcess final : public AudioReader {
 public:
  DecoderProcess(std::string name, Signal signal) : name_(std::move(name)), signal_(signal) {}
  ~DecoderProcess() override {
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  /// Returns once the first samples are decoded.
  Status start_decoding(const std::filesystem::path& path) {
    const FileDescriptor input(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!input) return make_read_error(name_, std::strerror(errno));
    if (Status status = spawn_process(input); !status) return status;
    if (std::ungetc(std::fgetc(output_.get()), output_.get()) == EOF) reap_process();
    return status_;
  }

  Result<size_t> read_samples(std::span<float> samples) override {
    const size_t count = std::fread(samples.data(), sizeof(float), samples.size(), output_.get());
    if (count < samples.size() && pid_ != 0) reap_process();
    if (!status_) return status_.error();
    return count;
  }

  [[nodiscard]] std::string get_timing_warning() const override { return read_messages().warning; }

 private:
  struct Messages {
    std::string warning;
    std::string error;
  };

  [[nodiscard]] Messages read_messages() const {
    constexpr std::string_view kWarningPrefix = "warning: ";
    std::string text(4096, '\0');
    text.resize(std::max<ssize_t>(0, pread(messages_.get(), text.data(), text.size(), 0)));
    Messages messages;
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with(kWarningPrefix)) {
        messages.warning +=
            (messages.warning.empty() ? "" : "; ") + line.substr(kWarningPrefix.size());
      } else {
        messages.error += line;
      }
    }
    return messages;
  }

  Status spawn_process(const FileDescriptor& input) {
    std::array<int, 2> pipe_ends{};
    messages_ = FileDescriptor(memfd_create("decoder-messages", MFD_CLOEXEC));
    if (!messages_ || pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
      return platform::make_errno_error("create a pipe to the audio decoder");
    }
    output_.reset(fdopen(pipe_ends[0], "r"));
    const FileDescriptor write_end(pipe_ends[1]);
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
    posix_spawn_file_actions_adddup2(&actions, write_end.get(), STDOUT_FILENO);
    posix_spawn_file_actions_adddup2(&actions, messages_.get(), STDERR_FILENO);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    std::string program = platform::get_program_path().parent_path() / "cuckoo-decode";
    std::string flag = signal_ == Signal::kSide ? "--side" : "--mid";
    const std::array<char*, 3> arguments = {
        program.data(), signal_ == Signal::kMix ? nullptr : flag.data(), nullptr};
    std::array<char*, 1> environment = {nullptr};
    const int error_number = posix_spawn(&pid_, program.c_str(), &actions, nullptr,
                                         arguments.data(), environment.data());
    posix_spawn_file_actions_destroy(&actions);
    errno = error_number;
    return errno == 0 ? Status() : platform::make_errno_error("start " + program);
  }

  void reap_process() {
    // A read of the pipe that a signal interrupted is not the end of the file.
    if (std::ferror(output_.get()) != 0) kill(pid_, SIGKILL);
    int wait_status = -1;
    TEMP_FAILURE_RETRY(waitpid(pid_, &wait_status, 0));
    pid_ = 0;
    if (wait_status == 0) return;
    std::string cause = read_messages().error;
    if (WIFSIGNALED(wait_status)) {
      cause = fmt::format("the decoder ended with signal {}", WTERMSIG(wait_status));
    }
    status_ = make_read_error(name_, cause);
  }

  std::string name_;
  Signal signal_;
  pid_t pid_ = 0;
  Stream output_;
  FileDescriptor messages_;
  Status status_;
};

/// Passes a whole file to `consume_block`, and returns its timing warning.
Result<std::string> read_blocks(
    const std::filesystem::path& path, Signal signal,
    const std::function<Status(std::span<const float>)>& consume_block) {
  const auto reader = open_audio_file(path, "", signal);
  if (!reader) return reader.error();
  std::array<float, kBlockSamples> block;
  for (int64_t sample_count = 0; sample_count <= kMaxFileSeconds * kSampleRate;) {
    const Result<size_t> count = (*reader)->read_samples(block);
    if (!count) return count.error();
    if (*count == 0) return (*reader)->get_timing_warning();
    if (Status status = consume_block(std::span(block).first(*count)); !status)
      return status.error();
    sample_count += static_cast<int64_t>(*count);
  }
  return make_read_error(path.native(),
                         fmt::format("it is longer than the limit of {} s", kMaxFileSeconds));
}

/// Decides once for the whole file, because the channels of wide stereo cancel at times.
Signal choose_music_signal(const std::filesystem::path& path) {
  // That is a correlation of -0.9.
  constexpr double kMinSideToMidRatio = 19;
  // A pipe cannot be read twice.
  if (std::error_code error; !is_regular_file(path, error)) return Signal::kMix;
  const auto measure_energy = [&](Signal signal) {
    double energy = 0;
    // The caller's own read reports a failure.
    std::ignore = read_blocks(path, signal, [&](std::span<const float> block) {
      for (const float sample : block) energy += double{sample} * sample;
      return Status();
    });
    return energy;
  };
  const double side_energy = measure_energy(Signal::kSide);
  const bool is_inverted =
      side_energy > 0 && side_energy > kMinSideToMidRatio * measure_energy(Signal::kMid);
  return is_inverted ? Signal::kSide : Signal::kMid;
}

}  // namespace

Result<std::unique_ptr<AudioReader>> open_audio_file(const std::filesystem::path& path,
                                                     const std::string& name, Signal signal) {
  if (signal == Signal::kMusic) signal = choose_music_signal(path);
  auto reader = std::make_unique<DecoderProcess>(name.empty() ? path.native() : name, signal);
  if (const Status status = reader->start_decoding(path); !status) return status.error();
  return {std::move(reader)};
}

Result<std::vector<float>> read_audio_file(const std::filesystem::path& path, Signal signal) {
  std::vector<float> samples;
  const Result<std::string> warning = read_blocks(path, signal, [&](std::span<const float> block) {
    samples.insert(samples.end(), block.begin(), block.end());
    return Status();
  });
  if (!warning) return warning.error();
  return samples;
}

Result<CachedAudio> cache_audio_file(const std::filesystem::path& path, int64_t offset_samples,
                                     Signal signal) {
  const auto make_error = [&] {
    return platform::make_errno_error(
        fmt::format("decode {} into a file in TMPDIR", path.native()));
  };
  std::error_code ignored;
  std::string cache_path = std::filesystem::temp_directory_path(ignored) / "cuckoo-audio-XXXXXX";
  const auto cache = std::make_shared<FileDescriptor>(mkostemp(cache_path.data(), O_CLOEXEC));
  if (!*cache || unlink(cache_path.c_str()) != 0) return make_error();
  const Result<std::string> warning =
      read_blocks(path, signal, [&](std::span<const float> block) -> Status {
        for (auto bytes = std::as_bytes(block); !bytes.empty();) {
          const ssize_t count = write(cache->get(), bytes.data(), bytes.size());
          if (count < 0) return make_error();
          bytes = bytes.subspan(count);
        }
        return {};
      });
  if (!warning) return warning.error();
  const auto read_cache = [cache, offset_samples](int64_t index, std::span<float> samples) {
    const int64_t silent_count = std::max<int64_t>(offset_samples - index, 0);
    samples = samples.subspan(std::min(silent_count, std::ssize(samples)));
    const off_t offset =
        (index + silent_count - offset_samples) * static_cast<off_t>(sizeof(float));
    CUCKOO_CHECK(pread(cache->get(), samples.data(), samples.size_bytes(), offset) >= 0);
  };
  return CachedAudio{read_cache, *warning};
}

Status write_wav_file(const std::filesystem::path& path, int64_t sample_count,
                      const SampleSource& source) {
  SndfileHandle file(path.string(), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, kSampleRate);
  bool is_intact = file.error() == 0 && file.command(SFC_SET_CLIPPING, nullptr, SF_TRUE) == SF_TRUE;
  std::vector<float> block;
  for (int64_t index = 0; is_intact && index < sample_count; index += kBlockSamples) {
    block.assign(std::min(kBlockSamples, sample_count - index), 0);
    source(index, block);
    is_intact = file.write(block.data(), std::ssize(block)) == std::ssize(block);
  }
  if (is_intact) return {};
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("cannot write audio file {}: {}", path.string(), file.strError())};
}

Status write_wav_file(const std::filesystem::path& path, std::span<const float> samples) {
  return write_wav_file(path, std::ssize(samples), [&](int64_t index, std::span<float> block) {
    std::ranges::copy(samples.subspan(index, block.size()), block.begin());
  });
}

}  // namespace cuckoo::audio
