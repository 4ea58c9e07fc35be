#pragma once

#include "audio/celt/frame_decoder.h"
#include "audio/celt/waveform.h"
#include "mixer/engine/concealment_equalizer.h"
#include "mixer/engine/fallback_decoders.h"

namespace cuckoo::engine {

/// Turns one member's packets into spectra, and does only the work that the room's mixes need.
/// Each frame takes queue_packet(), the opener's finish_batch(), accept_input(), queue_decoding(),
/// the decoder's finish_batch() and finish_frame().
class VoiceInput {
 public:
  /// What a member needs only during one frame.
  struct Workspace {
    /// The result.
    celt::Spectrum current;
    celt::Spectrum scratch;
    celt::PerBand<float> scratch_energies;
    celt::OpenedFrame frame;
  };

  /// The state that only concealment and the post-filter read. It is stored apart, so that the
  /// rest of all members' state fits in few pages.
  struct History {
    /// The previous frame, if it bypassed `waveform`. It is decoded again if this frame needs the
    /// waveform, which is cheaper than storing every spectrum.
    celt::OpenedFrame frame;
    celt::Waveform waveform;
  };

  VoiceInput(FallbackDecoders& fallback_decoders, History& history)
      : fallback_decoders_(fallback_decoders), history_(history) {}

  void queue_packet(const MemberJob& member, celt::FrameOpener& opener, Workspace& workspace);

  /// Returns whether `member` has a packet that is accepted into the mix. `room_fallback_count` is
  /// the number of fallback decoders that its room holds.
  bool accept_input(const MemberJob& member, size_t room_fallback_count,
                    const Workspace& workspace);

  /// If `is_needed`, which requires is_audible(), finish_frame() completes workspace.current.
  void queue_decoding(bool is_needed, celt::FrameDecoder& decoder, Workspace& workspace);
  void finish_frame(Workspace& workspace);

  [[nodiscard]] bool is_audible() const { return source_ != Source::kNone || fallback_id_; }
  /// Whether the voice is silent at the end of this frame, because it is absent or long lost.
  [[nodiscard]] bool is_fading_out() const { return is_fading_out_; }
  /// Whether the packet decodes correctly as part of another stream.
  [[nodiscard]] bool is_forwardable() const { return source_ == Source::kFrame && is_intra_; }
  /// Starts loading what finish_frame() will access.
  void prefetch_history(const Workspace& workspace) const;
  /// The samples of workspace.current, if finish_frame() computed them.
  [[nodiscard]] std::optional<celt::FoldedSamples> get_samples() const {
    if (source_ != Source::kPostFilteredFrame) return std::nullopt;
    return history_.waveform.get_frame();
  }
  /// See MixEngine::get_input_level_db().
  [[nodiscard]] float get_level_db() const;
  [[nodiscard]] bool has_fallback_decoder() const { return fallback_id_.has_value(); }
  void release_fallback_decoder();

 private:
  enum class PacketKind : uint8_t {
    kUnusable,  ///< Missing or corrupt.
    kEmpty,     ///< Discontinuous transmission: the sender asks for concealment.
    kNative,    ///< In src/audio/celt's mode.
    kForeign,   ///< Any other 20 ms of Opus, or too high a bitrate or level.
  };
  /// Where a frame's spectrum comes from, apart from a fallback decoder.
  enum class Source : uint8_t { kNone, kFrame, kPostFilteredFrame, kConcealment };

  PacketKind classify_packet(ByteSpan packet);
  PacketKind accept_native_frame(const celt::OpenedFrame& frame);
  [[nodiscard]] Source select_frame_source(const celt::OpenedFrame& frame) const;
  [[nodiscard]] bool uses_waveform() const {
    return source_ == Source::kPostFilteredFrame || source_ == Source::kConcealment;
  }

  FallbackDecoders& fallback_decoders_;
  History& history_;
  std::optional<FallbackDecoders::Id> fallback_id_;
  /// This frame's packet, or empty if there is none with audio.
  ByteSpan accepted_packet_;
  /// As far as queue_packet() can tell.
  PacketKind packet_kind_ = PacketKind::kUnusable;
  Source source_ = Source::kNone;
  Source previous_source_ = Source::kNone;
  bool is_fading_out_ = false;
  /// Whether the sender has used inter-frame prediction, which needs every frame's fine energies.
  bool uses_prediction_ = false;
  int consecutive_lost_frames_ = 0;
  int consecutive_native_frames_ = 0;
  /// The level of a leaky bucket that limits the native path's bitrate.
  int excess_bytes_ = 0;
  /// These three are of the last native frame.
  bool is_intra_ = false;
  float log_level_ = 0;
  celt::PerBand<float> energies_{};
  ConcealmentEqualizer equalizer_;
};

}  // namespace cuckoo::engine
