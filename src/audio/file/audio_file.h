#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "audio/sample_source.h"
#include "base/result.h"

namespace cuckoo::audio {

/// Streams an audio file as 48 kHz mono, without its encoder's delay. docs/cli.md lists the
/// formats.
class AudioReader {
 public:
  virtual ~AudioReader() = default;
  /// Returns how many samples it wrote, which is fewer than requested only at the end of the file.
  virtual Result<size_t> read_samples(std::span<float> samples) = 0;
  /// Says what had to be guessed about the timing of the audio read so far, or is empty. It is one
  /// line of ASCII, without the file's name.
  [[nodiscard]] virtual std::string get_timing_warning() const = 0;
};

/// All have the same length and timing.
enum class Signal {
  /// For a voice: the mean of the channels, of which an inverted copy is inverted again while it
  /// lasts.
  kMix,
  /// Of the file's stereo downmix, whose left channel is mid plus side, and right one mid minus
  /// side.
  kMid,
  kSide,
  /// For music in mono: kMid, or kSide if the two channels cancel each other over the whole file.
  kMusic,
};

/// Errors call the file `name`, or by its path if that is empty.
Result<std::unique_ptr<AudioReader>> open_audio_file(const std::filesystem::path& path,
                                                     const std::string& name = "",
                                                     Signal signal = Signal::kMix);

/// Reads a whole file through an AudioReader. Refuses one that is empty or longer than an hour.
Result<std::vector<float>> read_audio_file(const std::filesystem::path& path,
                                           Signal signal = Signal::kMix);

struct CachedAudio {
  SampleSource source;
  std::string timing_warning;
};

/// Like read_audio_file, but keeps the samples in an unnamed temporary file instead of memory.
/// A positive `offset_samples` delays the audio.
Result<CachedAudio> cache_audio_file(const std::filesystem::path& path, int64_t offset_samples = 0,
                                     Signal signal = Signal::kMix);

/// Writes 48 kHz mono 16-bit WAV, clipping at full scale.
Status write_wav_file(const std::filesystem::path& path, int64_t sample_count,
                      const SampleSource& source);
Status write_wav_file(const std::filesystem::path& path, std::span<const float> samples);

}  // namespace cuckoo::audio
