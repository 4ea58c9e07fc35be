#include "app/cli/sound_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <portaudio.h>
#include <unistd.h>

#include "base/text.h"
#include "platform/files.h"

namespace cuckoo::cli {
namespace {

constexpr int kDeviceBlockSamples = 240;
constexpr PaTime kSuggestedLatencySeconds = 0.01;

Status convert_portaudio_error(PaError error) {
  if (error == paNoError) return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("cannot open the sound device: {}", Pa_GetErrorText(error))};
}

/// ALSA and JACK print a message for each device that PortAudio probes and that does not exist.
PaError initialize_portaudio() {
  const platform::FileDescriptor standard_error(dup(STDERR_FILENO));
  dup2(platform::FileDescriptor(open("/dev/null", O_WRONLY | O_CLOEXEC)).get(), STDERR_FILENO);
  const PaError error = Pa_Initialize();
  dup2(standard_error.get(), STDERR_FILENO);
  return error;
}

Result<PaStreamParameters> find_sound_device(const std::string& name, bool is_input) {
  const PaDeviceIndex default_index =
      is_input ? Pa_GetDefaultInputDevice() : Pa_GetDefaultOutputDevice();
  std::vector<std::string> names;
  for (PaDeviceIndex index = 0; index < Pa_GetDeviceCount(); ++index) {
    const PaDeviceInfo& device = *Pa_GetDeviceInfo(index);
    if ((is_input ? device.maxInputChannels : device.maxOutputChannels) == 0) continue;
    if (name.empty() ? index == default_index : name == device.name)
      return PaStreamParameters{index, is_input ? 1 : 2, paFloat32, kSuggestedLatencySeconds};
    names.push_back(quote_text(device.name));
  }
  const std::string_view kind = is_input ? "microphone" : "speaker";
  if (names.empty()) return Error{ErrorCode::kUnavailable, fmt::format("found no {}", kind)};
  return Error{ErrorCode::kInvalidArgument, fmt::format("--{} is {}, but must be one of: {}", kind,
                                                        quote_text(name), fmt::join(names, ", "))};
}

class PortAudioDevice final : public SoundDevice {
 public:
  explicit PortAudioDevice(Callback callback) : callback_(std::move(callback)) {}
  /// Also closes the stream.
  ~PortAudioDevice() override { Pa_Terminate(); }

  Status start_stream(const std::string& microphone_name, const std::string& speaker_name) {
    if (Status status = convert_portaudio_error(initialize_portaudio()); !status) return status;
    const Result<PaStreamParameters> input = find_sound_device(microphone_name, true);
    if (!input) return input.error();
    const Result<PaStreamParameters> output = find_sound_device(speaker_name, false);
    if (!output) return output.error();
    const PaError error = Pa_OpenStream(&stream_, &*input, &*output, kSampleRate,
                                        kDeviceBlockSamples, paNoFlag, process_buffers, this);
    if (error != paNoError) return convert_portaudio_error(error);
    const PaStreamInfo& stream = *Pa_GetStreamInfo(stream_);
    latency_ = {from_milliseconds(1000 * stream.inputLatency),
                from_milliseconds(1000 * stream.outputLatency)};
    return convert_portaudio_error(Pa_StartStream(stream_));
  }

  [[nodiscard]] bool is_running() const override { return Pa_IsStreamActive(stream_) == 1; }

 private:
  static int process_buffers(const void* input, void* output, size_t sample_count,
                             const PaStreamCallbackTimeInfo* /*time*/,
                             PaStreamCallbackFlags /*flags*/, void* user_data) {
    const auto& device = *static_cast<PortAudioDevice*>(user_data);
    device.callback_(device.latency_, {static_cast<const float*>(input), sample_count},
                     {static_cast<float*>(output), 2 * sample_count});
    return paContinue;
  }

  Callback callback_;
  PaStream* stream_ = nullptr;
  client::DeviceLatency latency_;
};

}  // namespace

Result<std::unique_ptr<SoundDevice>> open_sound_device(const std::string& microphone_name,
                                                       const std::string& speaker_name,
                                                       SoundDevice::Callback callback) {
  auto device = std::make_unique<PortAudioDevice>(std::move(callback));
  if (const Status status = device->start_stream(microphone_name, speaker_name); !status)
    return status.error();
  return {std::move(device)};
}

}  // namespace cuckoo::cli
