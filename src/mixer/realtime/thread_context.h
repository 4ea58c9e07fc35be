#pragma once

#include "base/spsc_queue.h"
#include "mixer/engine/mix_engine.h"
#include "mixer/realtime/alarm_budget.h"
#include "mixer/realtime/off_profile_budget.h"
#include "mixer/realtime/overload_detector.h"
#include "mixer/realtime/payload_ring.h"
#include "mixer/realtime/peer_table.h"
#include "protocol/capture_permit.h"

namespace cuckoo::mixer {

/// An original frame on its way to the writer thread.
struct FrameToSave {
  RoomId room_id = 0;
  /// (session id << 32) | serial.
  uint64_t receipt = 0;
  MemberId member_id = 0;
  Stamp stamp;
  protocol::CaptureClaim claim;
  /// The writer is to drop the room's earlier unsaved frames; the clients resend them.
  bool releases_earlier_frames = false;
  Payload payload;
};

/// Work that a mix thread leaves to the control thread. It is dropped if the queue is full: the
/// client repeats it, or the next snapshot shows it.
struct Notice {
  enum class Kind { kHello, kRelayedAnnouncements, kRelayedMember, kEpochChanged };

  Kind kind = Kind::kHello;
  RoomId room_id = 0;
  SocketAddress source;
  size_t size = 0;
  protocol::DatagramBuffer bytes{};
};

struct ThreadCounters {
  uint64_t received_packets = 0;
  uint64_t rejected_packets = 0;
  uint64_t sent_mixes = 0;
  /// Begun more than 5 ms after their deadline, or skipped.
  uint64_t late_mixes = 0;
  uint64_t mixed_frames = 0;
  uint64_t concealed_frames = 0;
  /// Met the deadline, with a stamp other than the room's for their tick.
  uint64_t misaligned_frames = 0;
  /// Met the deadline, but were invalid, or outside their room's codec profile on a busy thread.
  uint64_t refused_frames = 0;
  uint64_t shed_frames = 0;
  uint64_t relayed_mixes = 0;
  uint64_t backups = 0;
  uint64_t takeovers = 0;
  uint64_t handovers = 0;
  uint64_t heartbeat_peers = 0;
  uint64_t overloaded_heartbeats = 0;
};

/// What the rooms of one mix thread share.
struct ThreadContext {
  void post_notice(Notice::Kind kind, RoomId room_id, const SocketAddress& source = {},
                   ByteSpan bytes = {}) {
    Notice* notice = notices.get_free_slot();
    if (notice == nullptr) return;
    notice->kind = kind;
    notice->room_id = room_id;
    notice->source = source;
    notice->size = bytes.size();
    std::copy(bytes.begin(), bytes.end(), notice->bytes.begin());
    notices.push();
  }

  const uint32_t own_id;
  /// Those with which an announcement may be signed.
  const std::vector<protocol::Key> secrets;
  DatagramSender& socket;
  const std::unique_ptr<engine::MixEngine> engine;
  PeerTable peers;
  /// Live frames until they are mixed, and mixes until they are repeated.
  PayloadRing payloads;
  /// When full, frames are shed; their clients resend them.
  SpscQueue<FrameToSave> frames_to_save;
  SpscQueue<Notice> notices;
  ThreadCounters counters;
  OverloadDetector overload;
  AlarmBudget alarm_budget;
  OffProfileBudget off_profile_budget;
  /// A room has a state change to send to its standbys.
  bool has_urgent_beacons = false;
  /// The control thread has stopped posting tasks, so the health that it last set is void.
  bool is_control_thread_hung = false;
};

}  // namespace cuckoo::mixer
