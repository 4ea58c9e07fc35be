#pragma once

#include <functional>
#include <memory>

#include "client/client.h"
#include "emulation/sound_card.h"

namespace cuckoo::emulation {

/// The person at a virtual sound card, and their copy of the backing track.
class Performer : public client::BackingTrack {
 public:
  /// Writes the voice over `microphone`, which is zeroed. `positions[i]` is what truly leaves the
  /// speaker at the instant that `microphone[i]` is sung. Blocks are consecutive.
  virtual void sing_block(std::span<const client::SongPosition> /*positions*/,
                          std::span<float> /*microphone*/) {}
  /// Receives the final output (backing track and mix), which truly starts to sound at `heard_at`.
  /// `positions[i]` is the backing position of `speaker[i]`.
  virtual void hear_block(std::span<const client::SongPosition> /*positions*/,
                          std::span<const float> /*speaker*/, Time /*heard_at*/) {}
};

/// A client and a virtual sound card on one event loop. The ticket's role decides whether it sings.
/// It starts joining at once, and may be destroyed while the scheduler runs on, except from inside
/// its observer.
class VirtualMember {
 public:
  virtual ~VirtualMember() = default;
  /// For receive_datagram(), send_command(), leave_room() and the room state.
  virtual session::Session& get_session() = 0;
  /// Changes the true latency now. The device reports it to the client after `report_delay`.
  virtual void change_latency(client::DeviceLatency latency, Duration report_delay) = 0;
  /// The device drops the samples of `duration`, as after an overrun and underrun.
  virtual void miss_callbacks(Duration duration) = 0;
  /// As cuckoo_set_muted(). A pre-encoded member has no microphone to mute.
  virtual void set_muted(bool /*is_muted*/) {}
  /// Adds what the next frame will touch, as far as loading it in advance pays.
  virtual void list_working_set(WorkingSet& /*working_set*/) {}
};

/// Runs the whole audio path, with one timer per sound card period. `performer` must outlive it.
std::shared_ptr<VirtualMember> create_audio_member(const client::ClientEnvironment& environment,
                                                   const client::ClientOptions& options,
                                                   const SoundCardOptions& sound_card,
                                                   Performer& performer);

/// Returns one Opus packet, valid until the next call.
using PayloadSource = std::function<ByteSpan(Tick, Stamp)>;

/// For load generation: has the timing of create_audio_member(), but sends the given payloads and
/// decodes nothing. Uses one timer per frame.
std::shared_ptr<VirtualMember> create_preencoded_member(
    const client::ClientEnvironment& environment, const client::ClientOptions& options,
    const SoundCardOptions& sound_card, PayloadSource payload_source);

}  // namespace cuckoo::emulation
