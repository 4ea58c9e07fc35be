# Late upload

**Problem.** A singer who was offline for 40 s across the end of a 20 s song lost 749 of 1,000 frames (measured on
0.1.0): the take was sealed 20 s after the stop, and the client dropped what it still held. Waiting longer only
moves the limit. The frames need a path that works after the room, its mixers and the ticket are gone.

## The credential

| Option | Outcome |
|---|---|
| Accept the expired ticket | A ticket names a user, not a run of the app. Two runs of one user could write the same stamps, and one could declare for the other |
| A token that lists the allowed stamps | It is issued at the join, and the mutes and removals that matter come later, when the phone may be offline |
| A token for (room, user, instance), with the allowed ticks kept in the take | Chosen |

The token has no expiry, because a session can outlast any fixed one; each take counts 7 days from its own end. It
names the user and not the member id, which changes when a seat is regained after the take has finished. An erasure
removes the participant, and with it the permission. The cost is about 25 bytes a singer in the room's record, and
that the windows are lost with etcd. A primary that finds its record gone therefore seals its open takes from memory.
The mixers can be lost too, and accepting uploads unchecked would admit audio of muted and removed singers. So the primary also
saves each change on the stores: a blob per participant, which an erasure can empty, and one for new segments, because whole
timelines would grow quadratically. A command does not wait for these, so one in the last moment before such a loss can be missing.

Windows are in ticks, not stamps. A phone that missed a seek stamps frames on a segment that the room has left, so
a mute has no position on that segment, but both have a tick. Events had no time unless they started a segment. The
announced tick was the first idea; it lies 620 ms or more ahead, which would admit that much audio after a mute and
refuse as much after an unmute. Events now carry the tick of their decision.

## The declaration

| Option | Outcome |
|---|---|
| An HTTP request per singer and take | Load on coordinators for every take, and it races the seal, so ordinary takes would get two revisions |
| A new uplink field, held by the primary until the seal | Needs its own acknowledgement. Lost in a failover, or held for hours for a member who leaves early |
| A room event | An etcd write per singer, announced to every member |
| One more numbered frame | Chosen. The save window already resends, acknowledges and survives failovers, and the packet layout is unchanged |

The hash is a sum of per-frame hashes. The manifest's streaming SHA-256 was the first choice, but a phone deletes saved
frames and cannot checkpoint that state, nor take refused frames out of it. The sum detects faults, not forgery; a
singer can only misdescribe their own stem.

One trap: stopping a paused song starts no segment, so a client that settles by segments alone has settled before it
learns of the stop, and the seal overtakes its declaration. Hence the rule that an undeclared take caps the settled sequence.

## What rendering late frames opened

Frames past a segment's end used to be stored but not rendered, so nothing bounded their position. Rendered, one frame at
hour eight makes every download eight hours long. Both paths now refuse a position that real time has not reached, and
a member's window closes once the mixer has seen them settle. A member who pretends to be offline can still lengthen
a take by the time that has really passed; that cannot be told from singing on.

The first test with a real client found a way around the windows: a phone that is muted while offline and returns before
the seal resends its backlog over UDP, and 495 muted frames were saved (simulated). The client now uploads a backlog once it
learns of a mute. That left a client that ignores its mute, which was not heard live but was saved. Mixers now withhold the
acknowledgement of frames from 1 s after a window's end. Withholding alone would stall a client that heard of its mute
late, so such a client, and one that missed events, settles its unsaved frames by an upload.

## Rooms without members

The 30 s stop cut short any song whose singers were all offline. A song with a length ends by itself, so it now plays on.
One without a length has to be stopped at some time, so the timeout stays and the take says `is_interrupted`.
