#include "app/cli/sound_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pa_linux_alsa.h>
#include <portaudio.h>
#include <unistd.h>

#include <atomic>

#include "base/log.h"
#include "base/text.h"
#include "client/device_buffer_size.h"
#include "platform/files.h"

namespace cuckoo::cli {
namespace {

constexpr int kDeviceBlockSamples = 240;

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
      return PaStreamParameters{index, is_input ? 1 : 2, paFloat32};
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

  Status open_devices(const std::string& microphone_name, const std::string& speaker_name) {
    if (Status status = convert_portaudio_error(initialize_portaudio()); !status) return status;
    const Result<PaStreamParameters> input = find_sound_device(microphone_name, true);
    if (!input) return input.error();
    const Result<PaStreamParameters> output = find_sound_device(speaker_name, false);
    if (!output) return output.error();
    input_ = *input;
    output_ = *output;
    return start_stream();
  }

  Status maintain_stream(Time now) override {
    if (Pa_IsStreamActive(stream_) != 1)
      return Error{ErrorCode::kUnavailable, "the sound device has stopped"};
    if (!buffer_size_.record_underruns(now, underrun_count_.exchange(0))) return {};
    log_warning("the sound device has underruns, so its buffers grow to {:.0f} ms",
                to_milliseconds(buffer_size_.get_duration()));
    Pa_CloseStream(std::exchange(stream_, nullptr));
    underrun_count_ = 0;
    return start_stream();
  }

 private:
  Status start_stream() {
    input_.suggestedLatency = output_.suggestedLatency = to_seconds(buffer_size_.get_duration());
    const PaError error = Pa_OpenStream(&stream_, &input_, &output_, kSampleRate,
                                        kDeviceBlockSamples, paNoFlag, process_buffers, this);
    if (error != paNoError) return convert_portaudio_error(error);
    if (Pa_GetHostApiInfo(Pa_GetDeviceInfo(output_.device)->hostApi)->type == paALSA)
      PaAlsa_EnableRealtimeScheduling(stream_, 1);
    const PaStreamInfo& stream = *Pa_GetStreamInfo(stream_);
    latency_ = {from_milliseconds(1000 * stream.inputLatency),
                from_milliseconds(1000 * stream.outputLatency)};
    return convert_portaudio_error(Pa_StartStream(stream_));
  }

  static int process_buffers(const void* input, void* output, size_t sample_count,
                             const PaStreamCallbackTimeInfo* /*time*/, PaStreamCallbackFlags flags,
                             void* user_data) {
    auto& device = *static_cast<PortAudioDevice*>(user_data);
    if ((flags & (paOutputUnderflow | paInputOverflow)) != 0) ++device.underrun_count_;
    device.callback_(device.latency_, {static_cast<const float*>(input), sample_count},
                     {static_cast<float*>(output), 2 * sample_count});
    return paContinue;
  }

  Callback callback_;
  PaStreamParameters input_{};
  PaStreamParameters output_{};
  PaStream* stream_ = nullptr;
  client::DeviceBufferSize buffer_size_;
  std::atomic<int> underrun_count_ = 0;
  client::DeviceLatency latency_;
};

}  // namespace

Result<std::unique_ptr<SoundDevice>> open_sound_device(const std::string& microphone_name,
                                                       const std::string& speaker_name,
                                                       SoundDevice::Callback callback) {
  auto device = std::make_unique<PortAudioDevice>(std::move(callback));
  if (const Status status = device->open_devices(microphone_name, speaker_name); !status)
    return status.error();
  return {std::move(device)};
}

}  // namespace cuckoo::cli
