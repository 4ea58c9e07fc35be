// One room on three mixers: ownership, the order of commands and their announcement, as in
// docs/commands.md and src/mixer/commands/room_log.cpp. scripts/check-models runs the cases below.
//
// Any step can be delayed without limit, which covers every pause. TAKEOVER_COUNT standbys take the
// room from a live primary. A loss is that of a request, a reply or the outcome of a commit. In a
// partition, one mixer receives nothing more from the others. Left out are backup mixes, which
// change no state, new standbys, and the placement of a room that has lost all three mixers.
//
// Always:
//   has_one_order       No two announcements give one sequence number different commands.
//   has_one_position    Nor different positions.
//   is_late_as_stated   A position is announced after it has passed only if a primary had consent
//                       for it or left a standby unasked, and has not resigned to the announcer.
// When nothing can run any more:
//   has_one_owner       One live mixer is the primary, and the others and the record name it.
//   is_delivered        The member has every command.
//
// pass: -E -DLOSS_COUNT=1 -DTAKEOVER_COUNT=1
// pass: -E -DTAKEOVER_COUNT=1 -DCRASH_COUNT=1
// pass: -E -DTAKEOVER_COUNT=1 -DCOMMAND_COUNT=2
// pass: -E -DCRASH_COUNT=2 -DHAS_PARTITION
// pass: -E -DTAKEOVER_COUNT=1 -DREPORTS_EXPIRY
//
// The late announcement that remains, and planted faults:
// fail "is_never_late": -E -DCRASH_COUNT=1 -DFORBIDS_LATE_ANNOUNCEMENT
// fail "has_one_order": -E -DTAKEOVER_COUNT=1 -DCOMMAND_COUNT=2 -DWRITES_UNCONDITIONALLY
// fail "has_one_position": -E -DTAKEOVER_COUNT=1 -DANNOUNCES_WITHOUT_CONSENT
// fail "has_one_position": -E -DTAKEOVER_COUNT=1 -DCONSENTS_TO_OLD_EPOCH
// fail "has_one_position": -E -DTAKEOVER_COUNT=1 -DCONSENTS_AFTER_VETO
// fail "has_one_position": -E -DTAKEOVER_COUNT=1 -DRESIGNS_BEFORE_WRITE_ENDS
// fail "has_one_position": -E -DTAKEOVER_COUNT=1 -DKEEPS_SUPERSEDED_DRAFT
// fail "has_one_position": -E -DTAKEOVER_COUNT=1 -DMOVES_WHAT_MEMBER_LACKS
// fail "has_one_position": -E -DTAKEOVER_COUNT=1 -DREPORTS_EXPIRY -DEXPIRY_COVERS_REWRITES
// fail "is_late_as_stated": -E -DTAKEOVER_COUNT=1 -DIGNORES_RESIGNATION
// fail "has_one_owner": -E -DTAKEOVER_COUNT=1 -DMEMBER_RELAYS_NO_EPOCH
// fail "is_delivered": -E -DCRASH_COUNT=1 -DANNOUNCES_ONLY_OWN_POSITIONS

#ifndef LOSS_COUNT
#define LOSS_COUNT 0
#endif
#ifndef CRASH_COUNT
#define CRASH_COUNT 0
#endif
#ifndef TAKEOVER_COUNT
#define TAKEOVER_COUNT 0
#endif
#ifndef COMMAND_COUNT
#define COMMAND_COUNT 1
#endif

// The mixer of a Writer or a Link.
#define self (_pid % 3)
#define NONE 3
#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) & BIT(index)) != 0)
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define PRIMARY(epoch) ((epoch) & 3)
#define NEXT_EPOCH(epoch, mixer) (((epoch) | 3) + 1 + (mixer))
#define IS_PRIMARY(mixer) (PRIMARY(epochs[mixer]) == (mixer))
#define IS_LIVE(mixer) (!HAS(crashed_mixers, mixer))
#define IS_FIRST_LIVE(mixer) ((~crashed_mixers & (BIT(mixer) - 1)) == 0)
#define FIRST_EPOCH 4

// A position is named by the revision of the write that chose it. The tick of a mute or removal
// follows the same protocol.
typedef Record {
  byte revision;
  byte epoch = FIRST_EPOCH;
  byte sequence;
  byte fixed_sequence;
  byte unasked_mixers;
  byte commands[COMMAND_COUNT];
  byte positions[COMMAND_COUNT];
}

Record stored;
Record empty_record;
// By mixer. `sequences` counts the announced events that it has.
byte epochs[3] = FIRST_EPOCH;
byte sequences[3];
byte consented_revisions[3];
byte vetoed_revisions[3];
byte resigned_epochs[3];
byte resigned_sequences[3];
byte expired_epoch;
byte expired_sequence;
byte member_epoch = FIRST_EPOCH;
byte member_sequence;

byte remaining_losses = LOSS_COUNT;
byte remaining_crashes = CRASH_COUNT;
byte remaining_takeovers = TAKEOVER_COUNT;
byte crashed_mixers;
byte cut_off_mixer = NONE;
// Positions up to this one have passed.
byte passed_position;

// For the properties only: the first announcement of each event.
byte announced_commands[COMMAND_COUNT];
byte announced_positions[COMMAND_COUNT];
bool had_consent_or_unasked;

inline copy_record(target, source) {
  target.revision = source.revision;
  target.epoch = source.epoch;
  target.sequence = source.sequence;
  target.fixed_sequence = source.fixed_sequence;
  target.unasked_mixers = source.unasked_mixers;
  for (index : 0 .. COMMAND_COUNT - 1) {
    target.commands[index] = source.commands[index];
    target.positions[index] = source.positions[index]
  }
  index = 0
}

// Sets whether a call from `self` arrives, and whether its reply does.
inline send_call(receiver) {
  is_received = IS_LIVE(receiver) && cut_off_mixer != receiver;
  is_answered = is_received && cut_off_mixer != self;
  if
  :: is_answered && remaining_losses > 0 -> remaining_losses--; is_answered = false
  :: is_answered && remaining_losses > 0 -> remaining_losses--; is_answered = false; is_received = false
  :: true
  fi
}

#define IS_ASKED(mixer) (PRIMARY(draft.epoch) != (mixer) && !HAS(draft.unasked_mixers, mixer))
#define FIRST_MOVABLE MAX(draft.fixed_sequence, sequences[self])
#define HAS_MOVABLE_EVENT (FIRST_MOVABLE < draft.sequence)
#define HAS_PASSED(sequence) (draft.positions[sequence] <= passed_position)
#ifdef EXPIRY_COVERS_REWRITES
#define IS_EXPIRED(sequence) true
#else
#define IS_EXPIRED(sequence) HAS_PASSED(sequence)
#endif
#define HAS_WRITER_RESIGNED \
  (inherited_epoch != 0 && \
   ((resigned_epochs[self] == inherited_epoch && resigned_sequences[self] <= inherited_sequence) || \
    (expired_epoch == inherited_epoch && expired_sequence <= inherited_sequence && \
     IS_EXPIRED(inherited_sequence))))
#ifdef KEEPS_SUPERSEDED_DRAFT
#define IS_SUPERSEDED false
#else
#define IS_SUPERSEDED (sequences[self] > draft.fixed_sequence)
#endif
#ifdef IGNORES_RESIGNATION
#define USES_RESIGNATION false
#else
#define USES_RESIGNATION HAS_WRITER_RESIGNED
#endif

// StandbySync::request_veto(), for one mixer.
inline request_veto(peer) {
  if
  :: !is_granted && peer != self && IS_ASKED(peer) ->
    send_call(peer);
    if
    :: is_received && epochs[self] >= epochs[peer] && consented_revisions[peer] < draft.revision &&
        sequences[peer] < draft.sequence ->
      vetoed_revisions[peer] = MAX(vetoed_revisions[peer], draft.revision);
      is_granted = is_answered
    :: else
    fi;
    is_received = false; is_answered = false
  :: else
  fi
}

// RoomLog::check_unannounced(). Fixes the positions of `draft` unless nobody can have heard them.
inline inherit_positions() {
  inherited_epoch = draft.epoch;
  inherited_sequence = draft.fixed_sequence;
  is_granted = USES_RESIGNATION;
#ifdef MOVES_WHAT_MEMBER_LACKS
  is_granted = is_granted || member_sequence <= FIRST_MOVABLE;
#endif
  if
  :: !is_granted && consented_revisions[self] < draft.revision ->
    is_granted = !HAS(draft.unasked_mixers, self);
    request_veto(0); request_veto(1); request_veto(2)
  :: else
  fi;
  if
  :: is_granted -> inherited_epoch = 0; inherited_sequence = 0
  :: else -> draft.fixed_sequence = draft.sequence
  fi;
  is_granted = false
}

// StandbySync::request_consent(), for one standby. If it fails, the next write leaves it unasked.
inline request_consent(peer) {
#ifndef ANNOUNCES_WITHOUT_CONSENT
  if
  :: is_granted && IS_ASKED(peer) ->
    send_call(peer);
    is_granted = is_received;
#ifndef CONSENTS_TO_OLD_EPOCH
    is_granted = is_granted && draft.epoch >= epochs[peer];
#endif
#ifndef CONSENTS_AFTER_VETO
    is_granted = is_granted && draft.revision > vetoed_revisions[peer];
#endif
    if
    :: is_granted ->
      consented_revisions[peer] = MAX(consented_revisions[peer], draft.revision);
      had_consent_or_unasked = true
    :: else
    fi;
    is_granted = is_granted && is_answered;
    failed_mixers = failed_mixers | (is_granted -> 0 : BIT(peer));
    is_received = false; is_answered = false
  :: else
  fi
#else
  skip
#endif
}

// It may be lost.
inline withdraw_consent(peer) {
  if
  :: consented_revisions[peer] == draft.revision -> consented_revisions[peer]--
  :: true
  fi
}

inline announce_draft() {
  for (index : 0 .. draft.sequence - 1) {
    if
    :: announced_commands[index] == 0 ->
      announced_commands[index] = draft.commands[index];
      announced_positions[index] = draft.positions[index];
      is_never_late = !HAS_PASSED(index);
      is_late_as_stated = is_never_late || (index < draft.fixed_sequence && had_consent_or_unasked &&
                                            !(HAS_WRITER_RESIGNED && index >= inherited_sequence));
#ifdef FORBIDS_LATE_ANNOUNCEMENT
      assert(is_never_late);
#endif
      assert(is_late_as_stated)
    :: else
    fi;
    has_one_order = announced_commands[index] == draft.commands[index];
    assert(has_one_order);
#ifndef WRITES_UNCONDITIONALLY
    has_one_position = announced_positions[index] == draft.positions[index];
    assert(has_one_position)
#endif
  }
  index = 0;
  sequences[self] = MAX(sequences[self], draft.sequence);
#ifdef ANNOUNCES_ONLY_OWN_POSITIONS
  member_sequence = MAX(member_sequence, (draft.fixed_sequence < draft.sequence -> draft.sequence : 0));
#else
  member_sequence = MAX(member_sequence, draft.sequence);
#endif
  claimed_epoch = draft.epoch;
  unannounced_epoch = 0
}

// The other mixers receive it, or none does.
inline send_resignation() {
  if
  :: for (index : 0 .. 2) {
      resigned_epochs[index] = (index == self -> 0 : unannounced_epoch);
      resigned_sequences[index] = (index == self -> 0 : sequences[self])
    }
    index = 0
  :: true
  fi
}

inline end_write() {
  copy_record(draft, empty_record);
  inherited_epoch = 0; inherited_sequence = 0; is_granted = false;
  goto wait_for_work
}

// The part of RoomLog::commit_draft() before the commit.
inline prepare_write() {
  if
  :: !IS_PRIMARY(self) -> end_write()
  :: else
  fi;
  // A claim may come without a command. Either command may be first.
  if
  :: draft.sequence == 0 -> draft.commands[0] = 1; draft.sequence++
  :: draft.sequence == 0 && COMMAND_COUNT > 1 -> draft.commands[0] = 2; draft.sequence++
  :: draft.sequence == 1 && COMMAND_COUNT > 1 ->
    draft.commands[draft.sequence] = 3 - draft.commands[0]; draft.sequence++
  :: draft.sequence > sequences[self] || claimed_epoch != epochs[self] ||
      draft.sequence == COMMAND_COUNT
  fi;
  draft.epoch = epochs[self];
  draft.fixed_sequence = FIRST_MOVABLE;
  for (index : draft.fixed_sequence .. draft.sequence - 1) {
    draft.positions[index] = draft.revision + 1
  }
  index = 0;
  is_granted = false;
  draft.unasked_mixers = failed_mixers;
  had_consent_or_unasked = had_consent_or_unasked || failed_mixers != 0;
  unannounced_epoch = draft.epoch;
#ifdef RESIGNS_BEFORE_WRITE_ENDS
  send_resignation();
#endif
  goto commit_draft
}

// These name the properties in the verifier's messages.
hidden byte has_one_order, has_one_position, is_never_late, is_late_as_stated, has_one_owner, is_delivered;

// RoomLog::run_writer(). Each atomic block is one step.
active [3] proctype Writer() provided (IS_LIVE(self)) {
  Record draft;
  byte claimed_epoch = FIRST_EPOCH;
  byte unannounced_epoch, inherited_epoch, inherited_sequence, failed_mixers, index;
  bool is_received, is_answered, is_granted;

wait_for_work:
  if
  :: atomic {
      !IS_PRIMARY(self) && unannounced_epoch != 0 ->
      send_resignation();
      unannounced_epoch = 0; failed_mixers = 0;
      goto wait_for_work
    }
  // Commands are retried until they are announced, and some later one meets every newer claim.
  :: atomic {
      IS_PRIMARY(self) && stored.epoch > epochs[self] -> epochs[self] = stored.epoch; goto wait_for_work
    }
  :: atomic {
      IS_PRIMARY(self) && stored.epoch <= epochs[self] &&
          (claimed_epoch != epochs[self] || unannounced_epoch != 0 || sequences[self] < COMMAND_COUNT) ->
      copy_record(draft, stored)
    }
  fi;
  atomic {
    if
    :: draft.epoch != epochs[self] && HAS_MOVABLE_EVENT -> inherit_positions()
    :: draft.epoch != epochs[self] && !HAS_MOVABLE_EVENT -> draft.fixed_sequence = draft.sequence
    :: else
    fi;
    prepare_write()
  }

commit_draft:
  atomic {
#ifdef WRITES_UNCONDITIONALLY
    draft.revision = stored.revision;
#endif
    if
    :: stored.revision != draft.revision -> end_write()
    :: else -> draft.revision++; copy_record(stored, draft)
    fi;
    if
    :: remaining_losses > 0 -> remaining_losses--; end_write()
    :: true
    fi
  }
  atomic {
    if
    :: IS_SUPERSEDED -> end_write()
    :: else
    fi;
    // RoomLog::apply_late_resignation().
    if
    :: USES_RESIGNATION && HAS_PASSED(inherited_sequence) && sequences[self] <= inherited_sequence ->
      draft.fixed_sequence = inherited_sequence;
      inherited_epoch = 0; inherited_sequence = 0;
      prepare_write()
    :: else
    fi;
    if
    :: !HAS_MOVABLE_EVENT -> announce_draft(); end_write()
    :: else -> inherited_epoch = 0; inherited_sequence = 0
    fi;
    if
    :: HAS_PASSED(FIRST_MOVABLE) -> prepare_write()
    :: else -> is_granted = true; request_consent((self + 2) % 3)
    fi
  }
  atomic { request_consent((self + 1) % 3) }
  atomic {
    if
    :: !is_granted || (HAS_MOVABLE_EVENT && HAS_PASSED(FIRST_MOVABLE)) ->
      withdraw_consent((self + 1) % 3); withdraw_consent((self + 2) % 3)
    :: else
    fi;
    if
    :: IS_SUPERSEDED -> end_write()
    :: !IS_SUPERSEDED && is_granted && !(HAS_MOVABLE_EVENT && HAS_PASSED(FIRST_MOVABLE)) ->
      announce_draft();
      end_write()
    :: else -> prepare_write()
    fi
  }
}

inline take_over() {
  epochs[self] = NEXT_EPOCH(epochs[self], self);
#ifndef MEMBER_RELAYS_NO_EPOCH
  member_epoch = MAX(member_epoch, epochs[self])
#endif
}

// One mixer's takeovers and faults, and what the member relays to it. The member hears every mixer
// at once. Syncs and beacons between mixers carry the same, and may all be lost.
active [3] proctype Link() provided (IS_LIVE(self)) {
  do
  :: d_step { member_sequence > sequences[self] -> sequences[self]++ }
  :: d_step { member_epoch > epochs[self] -> epochs[self] = member_epoch }
  :: d_step { !IS_LIVE(PRIMARY(epochs[self])) && IS_FIRST_LIVE(self) -> take_over() }
  :: d_step { !IS_PRIMARY(self) && remaining_takeovers > 0 -> remaining_takeovers--; take_over() }
  :: d_step { remaining_crashes > 0 -> remaining_crashes--; crashed_mixers = crashed_mixers | BIT(self) }
#ifdef REPORTS_EXPIRY
  // RoomLog::report_position_expiry(), at any step of the writer.
  :: d_step {
      passed_position != 0 && expired_epoch == 0 && PRIMARY(stored.epoch) == self ->
      expired_epoch = stored.epoch; expired_sequence = sequences[self]
    }
#endif
#ifdef HAS_PARTITION
  :: d_step { cut_off_mixer == NONE -> cut_off_mixer = self }
#endif
  od
}

#define AGREES(mixer) (!IS_LIVE(mixer) || epochs[mixer] == stored.epoch)

init {
  // Once in a run, a position that is committed but not announced can pass.
  if
  :: atomic { stored.sequence > member_sequence -> passed_position = stored.revision }
  :: timeout
  fi;
  timeout;
  d_step {
#ifndef WRITES_UNCONDITIONALLY
    has_one_owner = IS_LIVE(PRIMARY(stored.epoch)) && AGREES(0) && AGREES(1) && AGREES(2);
    assert(has_one_owner);
    is_delivered = member_sequence == COMMAND_COUNT;
    assert(is_delivered)
#else
    skip
#endif
  }
}
