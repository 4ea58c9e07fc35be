// A mute in a room whose clock has skipped, as in src/mixer/commands/former_clock.cpp.
// scripts/check-models runs the cases below.
//
// The singer's run counts on by the former clock until its song ends or it hears the new mixer. The
// room knows only a lower bound of that clock, once for each of up to two skips. Every frame of the
// former clock is accepted, so none from before the mute is lost. Any message can be delayed.
//
//   saves_no_muted_frame   No frame is captured after a mute whose answer has no warning.
//   mutes_online_user      A user who has reached the primary does not delay the mute.
//
// pass: -E
//
// Planted faults:
// fail "saves_no_muted_frame": -E -DNEVER_WAITS
// fail "saves_no_muted_frame": -E -DTRUSTS_WALL_CLOCK
// fail "saves_no_muted_frame": -E -DTRUSTS_REQUEST
// fail "saves_no_muted_frame": -E -DFORGETS_REPLACED_RUN
// fail "saves_no_muted_frame": -E -DSECOND_SKIP_FORGETS
// fail "mutes_online_user": -E -DIGNORES_REQUESTS

#define SONG_END 4

byte former_tick;
bool has_stopped;
#define IS_CAPTURING (!has_stopped && former_tick < SONG_END)

// The room: the ticks until FormerClockRun.end_tick, and what its primary has seen.
byte remaining_ticks, skip_count;
bool is_replaced, has_request, has_settled;
bool is_muted, is_position_unknown;

active proctype Clock() {
  do
  :: atomic {
       former_tick < SONG_END || remaining_ticks > 0 ->
       bool saves_no_muted_frame = !IS_CAPTURING || !is_muted || is_position_unknown;
       assert(saves_no_muted_frame);
       former_tick = (former_tick < SONG_END -> former_tick + 1 : SONG_END);
       remaining_ticks = (remaining_ticks > 0 -> remaining_ticks - 1 : 0)
     }
  od
}

active proctype Recovery() {
  byte passed_tick;
  atomic {
#ifdef TRUSTS_WALL_CLOCK
    select(passed_tick : 0 .. SONG_END);
#else
    select(passed_tick : 0 .. former_tick);
#endif
    remaining_ticks = SONG_END - passed_tick;
    skip_count = 1
  }
  atomic {
#ifdef SECOND_SKIP_FORGETS
    remaining_ticks = 0;
#else
    // The record's last event can be as old as the first skip.
    select(remaining_ticks : remaining_ticks .. SONG_END - passed_tick);
#endif
    skip_count = 2; has_request = false; has_settled = false
  }
}

active proctype User() {
  skip_count > 0;
  do
  :: has_request = true
  :: atomic { has_request && !is_replaced -> has_stopped = true }
  :: atomic { has_stopped -> has_settled = true }
  // A second device joins, and the first one sings on.
  :: atomic {
       !is_replaced -> is_replaced = true; has_request = true;
#ifdef FORGETS_REPLACED_RUN
       remaining_ticks = 0
#endif
     }
  // A standby takes over.
  :: atomic { has_request = false; has_settled = false }
  od
}

active proctype Primary() {
  bool may_be_capturing, waits;
  skip_count > 0;
  do
  :: atomic {
       !is_muted ->
#ifdef TRUSTS_REQUEST
       may_be_capturing = remaining_ticks > 0 && (is_replaced || !has_request);
#else
       may_be_capturing = remaining_ticks > 0 && (is_replaced || !has_settled);
#endif
#ifdef IGNORES_REQUESTS
       waits = may_be_capturing && !is_replaced;
#else
       waits = may_be_capturing && !is_replaced && !has_request;
#endif
       bool mutes_online_user = !waits || !has_request;
       assert(mutes_online_user);
       is_position_unknown = may_be_capturing && !waits;
#ifdef NEVER_WAITS
       is_muted = true
#else
       is_muted = !waits
#endif
     }
  od
}
