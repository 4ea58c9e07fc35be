#include "mixer/realtime/seat_channel.h"

namespace cuckoo::mixer {

bool SeatChannel::open(ThreadContext& thread, pb::CodecProfile codec_profile) {
  id_ = thread.engine->open_channel();
  if (!id_) return false;
  const bool has_reserved_decoder = codec_profile == pb::CODEC_PROFILE_ANY;
  seat_count_ = 1 + (has_reserved_decoder ? protocol::kSeatsPerFallbackDecoder : 0);
  thread.overload.record_opened_channel(seat_count_);
  return true;
}

void SeatChannel::close(ThreadContext& thread) {
  if (!id_) return;
  thread.engine->close_channel(*id_);
  thread.overload.record_closed_channel(seat_count_);
  thread.off_profile_budget.release_sender(off_profile_sender_);
  id_.reset();
}

}  // namespace cuckoo::mixer
