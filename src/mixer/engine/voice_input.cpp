#include "mixer/engine/voice_input.h"

#include "audio/celt/vector_math.h"
#include "base/prefetch.h"

namespace cuckoo::engine {
namespace {

// Limits on OpenedFrame::log_level: -102 dBFS and +9 dBFS.
constexpr float kMinAudibleLogLevel = -17;
constexpr float kMaxPlausibleLogLevel = 1.5F;

/// Concealment has decayed by 48 dB after this many frames.
constexpr int kMaxConcealedFrames = 25;
/// Leaving the fallback decoder skips 2.5 ms, so a sender that alternates between modes keeps it.
constexpr int kNativeFramesBeforeRelease = 50;

// Parsing costs time per bit, and a seat is priced for 64 kbit/s. A sender that sustains more than
// 80 kbit/s therefore needs a fallback decoder.
constexpr int kMaxMeanPacketBytes = 200;
constexpr int kMaxExcessBytes = 1200;

bool is_valid_opus_frame(ByteSpan packet) {
  if (packet.empty() || packet.size() > kMaxPayloadBytes) return false;
  const auto size = static_cast<opus_int32>(packet.size());
  std::array<opus_int16, 48> frame_sizes;
  return opus_packet_get_nb_samples(packet.data(), size, kSampleRate) == kFrameSamples &&
         opus_packet_parse(packet.data(), size, nullptr, nullptr, frame_sizes.data(), nullptr) > 0;
}

}  // namespace

VoiceInput::PacketKind VoiceInput::classify_packet(ByteSpan packet) {
  const int size = static_cast<int>(std::min(packet.size(), kMaxPayloadBytes));
  excess_bytes_ = std::clamp(excess_bytes_ + size - kMaxMeanPacketBytes, 0, kMaxExcessBytes);
  if (packet.size() <= 2 || packet.size() > kMaxPayloadBytes || excess_bytes_ == kMaxExcessBytes ||
      packet[0] != celt::kTocByte) {
    if (!is_valid_opus_frame(packet)) return PacketKind::kUnusable;
    return packet.size() <= 2 ? PacketKind::kEmpty : PacketKind::kForeign;
  }
  return PacketKind::kNative;
}

void VoiceInput::queue_packet(const MemberJob& member, celt::FrameOpener& opener,
                              Workspace& workspace) {
  packet_kind_ = member.input_state == InputState::kPresent ? classify_packet(member.input)
                                                            : PacketKind::kUnusable;
  if (packet_kind_ == PacketKind::kNative) {
    opener.add_frame(member.input.subspan(1), energies_, workspace.frame);
  } else if (source_ == Source::kFrame) {
    prefetch_object(history_.frame);
  }
}

VoiceInput::PacketKind VoiceInput::accept_native_frame(const celt::OpenedFrame& frame) {
  // Such a frame is valid Opus, and the fallback decoder clamps its samples.
  if (!frame.is_valid || frame.log_level > kMaxPlausibleLogLevel) return PacketKind::kForeign;
  is_intra_ = frame.is_intra;
  log_level_ = frame.log_level;
  energies_ = frame.coarse_energies;
  equalizer_.add_frame(frame.coarse_energies);
  uses_prediction_ |= !frame.is_intra;
  return PacketKind::kNative;
}

VoiceInput::Source VoiceInput::select_frame_source(const celt::OpenedFrame& frame) const {
  const bool follows_waveform =
      previous_source_ == Source::kPostFilteredFrame || previous_source_ == Source::kConcealment;
  if (frame.post_filter.is_enabled() || (follows_waveform && history_.waveform.has_post_filter())) {
    return Source::kPostFilteredFrame;
  }
  return frame.log_level >= kMinAudibleLogLevel ? Source::kFrame : Source::kNone;
}

bool VoiceInput::accept_input(const MemberJob& member, size_t room_fallback_count,
                              const Workspace& workspace) {
  previous_source_ = is_fading_out_ ? Source::kNone : source_;
  PacketKind kind =
      packet_kind_ == PacketKind::kNative ? accept_native_frame(workspace.frame) : packet_kind_;
  if (fallback_id_ && fallback_decoders_.is_over_limit(*fallback_id_)) release_fallback_decoder();
  if (kind == PacketKind::kForeign) {
    consecutive_native_frames_ = 0;
    if (!fallback_id_)
      fallback_id_ =
          fallback_decoders_.acquire_decoder(member.has_reserved_decoder, room_fallback_count);
    if (!fallback_id_) kind = PacketKind::kUnusable;
  } else if (kind == PacketKind::kNative && fallback_id_ &&
             ++consecutive_native_frames_ > kNativeFramesBeforeRelease) {
    release_fallback_decoder();
  }

  const bool has_audio = kind == PacketKind::kNative || kind == PacketKind::kForeign;
  accepted_packet_ = has_audio ? member.input : ByteSpan();
  consecutive_lost_frames_ =
      has_audio ? 0 : std::min(consecutive_lost_frames_ + 1, kMaxConcealedFrames);
  is_fading_out_ =
      member.input_state == InputState::kAbsent || consecutive_lost_frames_ == kMaxConcealedFrames;
  if (kind == PacketKind::kNative && !fallback_id_) {
    source_ = select_frame_source(workspace.frame);
  } else {
    source_ = previous_source_ == Source::kNone ? Source::kNone : Source::kConcealment;
  }
  return kind != PacketKind::kUnusable;
}

void VoiceInput::queue_decoding(bool is_needed, celt::FrameDecoder& decoder, Workspace& workspace) {
  const bool has_frame = !accepted_packet_.empty() && !fallback_id_;
  if (uses_waveform() && previous_source_ == Source::kFrame) {
    decoder.add_frame(history_.frame, workspace.scratch, workspace.scratch_energies);
  }
  if (has_frame && (is_needed || uses_waveform() || uses_prediction_)) {
    decoder.add_frame(workspace.frame, workspace.current, energies_);
  }
}

void VoiceInput::prefetch_history(const Workspace& workspace) const {
  if (source_ == Source::kFrame) prefetch_object(history_.frame, workspace.frame.get_used_size());
  if (uses_waveform()) prefetch_object(history_.waveform);
}

void VoiceInput::finish_frame(Workspace& workspace) {
  if (source_ == Source::kFrame)
    std::memcpy(static_cast<void*>(&history_.frame), &workspace.frame,
                workspace.frame.get_used_size());
  if (uses_waveform()) {
    if (previous_source_ == Source::kNone) history_.waveform = {};
    if (previous_source_ == Source::kFrame) history_.waveform.append_frame(workspace.scratch);
    if (source_ == Source::kPostFilteredFrame) {
      history_.waveform.filter_frame(workspace.frame.post_filter, workspace.current);
    } else {
      const float periodicity =
          history_.waveform.conceal_frame(is_fading_out_ || fallback_id_, workspace.current);
      equalizer_.equalize_bands(periodicity, consecutive_lost_frames_, workspace.current);
    }
  }
  if (!fallback_id_) return;

  // In a fallback decoder's first frame, the native stream fades out under it.
  const bool is_crossfade = source_ == Source::kConcealment;
  fallback_decoders_.decode_frame(*fallback_id_, accepted_packet_, is_fading_out_,
                                  is_crossfade ? workspace.scratch : workspace.current);
  if (is_crossfade) celt::add_spectra(workspace.current, workspace.scratch, 1, workspace.current);
  source_ = Source::kNone;
  if (is_fading_out_) release_fallback_decoder();
}

float VoiceInput::get_level_db() const {
  constexpr float kDecibelsPerDoubling = 6.02F;
  if (fallback_id_) return fallback_decoders_.get_level_db(*fallback_id_);
  if (source_ == Source::kNone || is_fading_out_) return -INFINITY;
  return kDecibelsPerDoubling * log_level_;
}

void VoiceInput::release_fallback_decoder() {
  if (fallback_id_) fallback_decoders_.release_decoder(*fallback_id_);
  fallback_id_.reset();
}

}  // namespace cuckoo::engine
