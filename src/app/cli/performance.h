#pragma once

#include "app/config/client_config.h"
#include "audio/sample_source.h"
#include "emulation/link/link_model.h"
#include "emulation/sound_card.h"

namespace cuckoo::cli {

struct PerformanceOptions {
  bool is_singer = false;
  std::string room;
  std::string name;
  /// Empty: one is requested for `name` with the API key.
  std::string ticket;
  std::string input_path;
  /// The computer's sound device replaces `input_path`. Empty names select its defaults.
  bool uses_device = false;
  std::string microphone_name;
  std::string speaker_name;
  std::string backing_path;
  /// Positive delays the file.
  double input_offset_ms = 0;
  double backing_offset_ms = 0;
  std::string output_path;
  bool overwrites_output = false;
  /// Empty: the default, and without that unsaved frames are kept only in memory.
  std::string spool_directory;
  std::string default_spool_directory;
  bool saves_data = false;
  emulation::LinkProfile link;
  emulation::SoundCardOptions sound_card;
  uint64_t seed = 1;
};

struct PerformanceSummary {
  /// Empty if no take began.
  std::string take_id;
  int64_t saved_frame_count = 0;
  int64_t played_frame_count = 0;
  /// Played frames in which the whole mix, or any singer, was concealed.
  int64_t concealed_frame_count = 0;
  /// At the last played frame.
  std::string_view transport = "udp";
};

struct DeviceSummary {
  std::vector<std::string> take_ids;
  int64_t saved_frame_count = 0;
};

/// Returns silence for an empty `path`. Logs a doubt about the timing under `option_name`.
Result<audio::SampleSource> read_optional_audio(const std::string& path, double offset_ms,
                                                std::string_view option_name);

/// Sings through the computer's sound device, until a signal or the end of the room.
Result<DeviceSummary> run_device_performance(const config::ClientConfig& config,
                                             const PerformanceOptions& options);

/// Joins a room with a virtual sound card, follows one take until it is saved, and leaves.
Result<PerformanceSummary> run_performance(const config::ClientConfig& config,
                                           const PerformanceOptions& options);

}  // namespace cuckoo::cli
