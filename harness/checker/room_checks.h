#pragma once

#include "harness/checker/room_view.h"

// Each function checks what one room can show, and adds to the figures that compute_verdict()
// pools. See docs/checks.md.

namespace cuckoo::checker {

/// `alignment`, and `mix_complete` and `concealment` as far as decoded audio shows them.
void check_audio(RoomView& room);
/// `mix_complete`, `concealment` and `timeliness`, and the codec settings under `admission`.
void check_mixes(RoomView& room);
/// `lag`, `drift`, `failover_gap`, `survivors` and `store_isolation`. Returns the room's quality.
Quality check_playout_quality(RoomView& room);
/// `monotonic` and `seek_position`.
void check_timeline(RoomView& room);
/// `command_order`.
void check_commands(RoomView& room);
/// `command_order`, as far as it forbids rejecting valid commands.
void check_rejections(RoomView& room);
/// `saved_durable`, `exactly_once` and `all_saved`.
void check_takes(RoomView& room);
/// `exactly_once`, as far as it compares the revisions of a take.
void check_revisions(RoomView& room);

}  // namespace cuckoo::checker
