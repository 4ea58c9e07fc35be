#pragma once

#include "audio/celt/frame_decoder.h"
#include "audio/celt/waveform.h"
#include "mixer/engine/concealment_equalizer.h"
#include "mixer/engine/fallback_decoders.h"

namespace cuckoo::engine {

/// Turns one member's packets into spectra, and does only the work that the room's mixes need.
/// Each frame takes accept_input(), queue_decoding(), the decoder's finish_batch(), finish_frame().
class VoiceInput {
 public:
  struct Spectra {
    /// The result.
    celt::Spectrum current;
    celt::Spectrum scratch;
    celt::PerBand<float> scratch_energies;
  };

  explicit VoiceInput(FallbackDecoders& fallback_decoders)
      : fallback_decoders_(fallback_decoders) {}

  /// Returns whether `member` has a packet that is accepted into the mix. `room_fallback_count` is
  /// the number of fallback decoders that its room holds.
  bool accept_input(const MemberJob& member, size_t room_fallback_count);

  /// If `is_needed`, which requires is_audible(), finish_frame() completes spectra.current.
  void queue_decoding(bool is_needed, celt::FrameDecoder& decoder, Spectra& spectra);
  void finish_frame(Spectra& spectra);

  [[nodiscard]] bool is_audible() const { return source_ != Source::kNone || fallback_id_; }
  /// Whether the voice is silent at the end of this frame, because it is absent or long lost.
  [[nodiscard]] bool is_fading_out() const { return is_fading_out_; }
  /// Whether the packet decodes correctly as part of another stream.
  [[nodiscard]] bool is_forwardable() const {
    return source_ == Source::kFrame && frames_[frame_index_].is_intra;
  }
  /// What finish_frame() will access, or null. It is for prefetching.
  [[nodiscard]] const celt::Waveform* get_used_waveform() const {
    return uses_waveform() ? &waveform_ : nullptr;
  }
  /// The samples of spectra.current, if finish_frame() computed them.
  [[nodiscard]] std::optional<celt::FoldedSamples> get_samples() const {
    if (source_ != Source::kPostFilteredFrame) return std::nullopt;
    return waveform_.get_frame();
  }
  /// See MixEngine::get_input_level_db().
  [[nodiscard]] float get_level_db() const;
  [[nodiscard]] bool has_fallback_decoder() const { return fallback_id_.has_value(); }
  void release_fallback_decoder();

 private:
  enum class PacketKind {
    kUnusable,  ///< Missing or corrupt.
    kEmpty,     ///< Discontinuous transmission: the sender asks for concealment.
    kNative,    ///< In src/audio/celt's mode.
    kForeign,   ///< Any other 20 ms of Opus, or too high a bitrate or level.
  };
  /// Where a frame's spectrum comes from, apart from a fallback decoder.
  enum class Source : uint8_t { kNone, kFrame, kPostFilteredFrame, kConcealment };

  PacketKind open_packet(ByteSpan packet);
  [[nodiscard]] Source select_frame_source() const;
  [[nodiscard]] bool uses_waveform() const {
    return source_ == Source::kPostFilteredFrame || source_ == Source::kConcealment;
  }

  FallbackDecoders& fallback_decoders_;
  std::optional<FallbackDecoders::Id> fallback_id_;
  /// This frame's packet, or empty if there is none with audio.
  ByteSpan accepted_packet_;
  Source source_ = Source::kNone;
  Source previous_source_ = Source::kNone;
  bool is_fading_out_ = false;
  /// Whether the sender has used inter-frame prediction, which needs every frame's fine energies.
  bool uses_prediction_ = false;
  int consecutive_lost_frames_ = 0;
  int consecutive_native_frames_ = 0;
  /// The level of a leaky bucket that limits the native path's bitrate.
  int excess_bytes_ = 0;
  int frame_index_ = 0;
  celt::PerBand<float> energies_{};
  ConcealmentEqualizer equalizer_;
  /// The last two native frames. One that only passed through is decoded again if the next frame
  /// needs its waveform, which is cheaper than storing every spectrum.
  std::array<celt::OpenedFrame, 2> frames_;
  /// Last, because most frames use everything else and the engine prefetches that.
  celt::Waveform waveform_;
};

}  // namespace cuckoo::engine
