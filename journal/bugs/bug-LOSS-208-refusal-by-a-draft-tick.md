# LOSS-208: a mute's draft tick refused frames for good (fixed)

**Found by.** An independent tester's record of clients' requests.

**Symptom.** While a mute's commit was slow, an upload got 45 frames refused. The mute then took effect later, and the take's window covered them.

**Cause.** The coordinator judged by etcd's record, whose newest events the primary can still date again. So can it a segment, a join and the windows of a sealed take's unsettled captures.

**Fix.** A refusal that rests on the room's record stands only if the primary had announced every such event before the record was read. Otherwise the upload gets 503. See [the rule](../final-refusals.md).

**Test.** `FinalRefusalTest.MuteRefusesNoFrameByATickThatThenMoves`.
