#include "app/cli/sound_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pa_linux_alsa.h>
#include <portaudio.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <mutex>

#include "base/log.h"
#include "base/text.h"
#include "client/device_buffer_size.h"
#include "platform/files.h"
#include "platform/parallel.h"

namespace cuckoo::cli {
namespace {

constexpr int kDeviceBlockSamples = 240;
/// Counts calls of maintain_stream() and not time, because the whole process can be suspended.
constexpr int kMaxPollsWithoutCallback = 100;
/// After more, the sound server may be frozen, and closing its stream would block.
constexpr int kMaxPollsForRestart = 10;
constexpr Duration kTerminationTimeout = 2s;

/// What the audio thread uses. It outlives the device if PortAudio does not terminate.
struct StreamState {
  /// Held during a callback. Only the device's destructor contends for it.
  std::mutex mutex;
  /// Empty once the device is destroyed.
  SoundDevice::Callback callback;
  client::DeviceLatency latency;
  std::atomic<int> underrun_count = 0;
  std::atomic<int> idle_poll_count = 0;
};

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
  explicit PortAudioDevice(Callback callback) { state_->callback = std::move(callback); }

  /// Pa_Terminate() closes the stream, and blocks for as long as the sound server is frozen.
  ~PortAudioDevice() override {
    {
      const std::lock_guard lock(state_->mutex);
      state_->callback = nullptr;
    }
    const auto termination = std::make_shared<std::promise<void>>();
    const std::future<void> result = termination->get_future();
    std::jthread thread = platform::try_start_thread([termination, state = state_] {
      Pa_Terminate();
      termination->set_value();
    });
    if (!thread.joinable()) {
      Pa_Terminate();
    } else if (result.wait_for(kTerminationTimeout) == std::future_status::timeout) {
      thread.detach();
    }
  }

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
    if (++state_->idle_poll_count > kMaxPollsWithoutCallback)
      return Error{ErrorCode::kUnavailable, "the sound device has delivered no audio for 10 s"};
    // PortAudio also ends a stream if ALSA reports an underrun while it polls the device.
    if (Pa_IsStreamActive(stream_) != 1) {
      if (state_->idle_poll_count > kMaxPollsForRestart || !restart_stream())
        return Error{ErrorCode::kUnavailable, "the sound device has stopped"};
      log_warning("the sound device has stopped, and was opened again");
      return {};
    }
    if (!buffer_size_.record_underruns(now, state_->underrun_count.exchange(0))) return {};
    log_warning("the sound device has underruns, so its buffers grow to {:.0f} ms",
                to_milliseconds(buffer_size_.get_duration()));
    return restart_stream();
  }

 private:
  Status restart_stream() {
    Pa_CloseStream(std::exchange(stream_, nullptr));
    state_->underrun_count = 0;
    return start_stream();
  }

  Status start_stream() {
    input_.suggestedLatency = output_.suggestedLatency = to_seconds(buffer_size_.get_duration());
    const PaError error =
        Pa_OpenStream(&stream_, &input_, &output_, kSampleRate, kDeviceBlockSamples, paNoFlag,
                      process_buffers, state_.get());
    if (error != paNoError) return convert_portaudio_error(error);
    if (Pa_GetHostApiInfo(Pa_GetDeviceInfo(output_.device)->hostApi)->type == paALSA)
      PaAlsa_EnableRealtimeScheduling(stream_, 1);
    const PaStreamInfo& stream = *Pa_GetStreamInfo(stream_);
    state_->latency = {from_milliseconds(1000 * stream.inputLatency),
                       from_milliseconds(1000 * stream.outputLatency)};
    return convert_portaudio_error(Pa_StartStream(stream_));
  }

  static int process_buffers(const void* input, void* output, size_t sample_count,
                             const PaStreamCallbackTimeInfo* /*time*/, PaStreamCallbackFlags flags,
                             void* user_data) {
    auto& state = *static_cast<StreamState*>(user_data);
    const std::unique_lock lock(state.mutex, std::try_to_lock);
    if (!lock || !state.callback) {
      std::fill_n(static_cast<float*>(output), 2 * sample_count, 0.0F);
      return paContinue;
    }
    state.idle_poll_count = 0;
    if ((flags & (paOutputUnderflow | paInputOverflow)) != 0) ++state.underrun_count;
    state.callback(state.latency, {static_cast<const float*>(input), sample_count},
                   {static_cast<float*>(output), 2 * sample_count});
    return paContinue;
  }

  const std::shared_ptr<StreamState> state_ = std::make_shared<StreamState>();
  PaStreamParameters input_{};
  PaStreamParameters output_{};
  PaStream* stream_ = nullptr;
  client::DeviceBufferSize buffer_size_;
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
