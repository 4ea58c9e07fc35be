// The module's entry points. The session's Worker and the AudioWorklet each have an instance of the
// module, on one shared memory. Only the Worker's instance allocates.

#include "base/log_handler.h"
#include "client/wasm/browser_client.h"
#include "client/wasm/host.h"

namespace cuckoo::wasm {
namespace {

BrowserClient* browser_client = nullptr;
std::string host_input;
/// The worklet's thread-local storage is at its start, and its stack grows down from its end.
alignas(16) std::array<uint8_t, 512 << 10> audio_thread_memory;

}  // namespace

// The session's Worker.

void CUCKOO_WASM_EXPORT(create_client)() {
  set_log_handler([](std::string_view text) { post_to_host({{"type", "log"}, {"text", text}}); });
  browser_client = new BrowserClient();
}

/// Returns where to write the input of the next receive_message() or receive_datagram().
char* CUCKOO_WASM_EXPORT(reserve_input)(size_t byte_count) {
  host_input.resize(byte_count);
  return host_input.data();
}

/// The input is `json_size` bytes of JSON, and then the message's bytes.
void CUCKOO_WASM_EXPORT(receive_message)(size_t json_size) {
  browser_client->receive_message(
      {Json::parse(host_input.substr(0, json_size)), host_input.substr(json_size)});
}

void CUCKOO_WASM_EXPORT(receive_datagram)() {
  browser_client->receive_datagram(as_byte_span(host_input));
}

/// The worklet passes a mute on only while it runs.
void CUCKOO_WASM_EXPORT(record_mute)() { browser_client->get_audio().get_path().record_mute(); }

/// Returns the monotonic time of the next call.
double CUCKOO_WASM_EXPORT(poll_client)() {
  return to_milliseconds(browser_client->poll().time_since_epoch());
}

// The AudioWorklet, after the message "start".

uint8_t* CUCKOO_WASM_EXPORT(get_audio_thread_memory_start)() { return audio_thread_memory.data(); }

uint8_t* CUCKOO_WASM_EXPORT(get_audio_thread_memory_end)() {
  return audio_thread_memory.data() + audio_thread_memory.size();
}

float* CUCKOO_WASM_EXPORT(get_audio_input)() {
  return browser_client->get_audio().get_buffers().input.data();
}

float* CUCKOO_WASM_EXPORT(get_audio_output)() {
  return browser_client->get_audio().get_buffers().output.data();
}

bool CUCKOO_WASM_EXPORT(process_audio)(double input_latency_ms, double output_latency_ms,
                                       bool is_muted, bool has_microphone, size_t sample_count) {
  WorkletAudio& audio = browser_client->get_audio();
  audio.get_path().set_muted(is_muted);
  audio.get_path().set_has_microphone(has_microphone);
  const bool has_captured = audio.process_buffers(
      {from_milliseconds(input_latency_ms), from_milliseconds(output_latency_ms)}, sample_count);
  // The worklet may not run again before an unmute. Until it does, record_mute() reports the mute.
  audio.get_path().set_muted(false);
  return has_captured;
}

double CUCKOO_WASM_EXPORT(get_backing_position)() {
  return browser_client->get_audio().get_backing_position();
}

}  // namespace cuckoo::wasm
