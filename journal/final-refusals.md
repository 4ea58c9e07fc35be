# Only a final fact refuses a frame

**Problem.** A refusal makes a phone delete the only copy of a frame. Uploads refused by three things that were not final: a mute's draft tick ([LOSS-208](bugs/bug-LOSS-208-refusal-by-a-draft-tick.md)), a description that only the stores had assembled ([LOSS-216](bugs/bug-LOSS-216-recovered-description-refuses.md)), and a timer ([LOSS-217](bugs/bug-LOSS-217-timer-drops-spool.md)). A take that no store knew accepted nothing at all ([LOSS-136](bugs/bug-LOSS-136-take-known-to-no-store.md)).

**Rule.** Final are an announced event, a description that a mixer sealed, a deletion, an erasure and the song's length. Anything else is accepted or gets 503, until the 7 days of uploads end.

## Which events are announced

etcd's record cannot tell: the events of its last write lie past `fixed_sequence` until the next write, which may never come.

| Option | Outcome |
|---|---|
| 503 while an event lies past `fixed_sequence` | Rejected: a muted singer's upload would wait for the room's next command |
| A second write after each announcement | Rejected: it doubles etcd's load |
| Ask the primary for its announced sequence, then plan again | Chosen. Only an upload that is about to refuse by the room's record pays, with one call and four reads |

## How an upload proves its permission

Without more evidence, the rule only turns a loss now into a loss after 7 days. So a mixer signs the few facts that an upload needs, as a capture proof.

| Option | Outcome |
|---|---|
| `play` waits for two stores | Rejected: the live mix must not wait for a store |
| The client fetches a proof when its frames stay unsaved | Rejected: the mixers can die before that. The client must hold it before it captures |
| The upload presents the announcements that it has heard | Rejected: without an unbroken chain since the join, a client could omit a mute, and a room can live for days |
| The upload token carries it | Rejected: a token is issued only at a join, and a new one replaces that of every earlier take |
| Each event that opens a capture window carries a proof, as does a grant | Chosen. There are three such events: a take's first play, an unmute and a join |

A proof has the song, the start time, the first and the newest segment, and the singer's last window with its number. The stores derive the other segments from the frames, as for any recovered take.
One proof per take suffices, because a window closes only with a fence on two stores, so the stores can lack only the last one.

- A proof is appended only as the next window of those that the stores know. Otherwise it could hide an earlier window, or be taken for a later state.
- A stored fence above the proof's number means that a command may have closed the window at an unknown tick. The upload then waits.
- A proof has the cluster and the incarnation of its room. A later erasure of the user refuses it, and another cluster ignores it.
- A play's proof lists only the singers of that moment. The first version listed the take's present ones, of whom a late standby can have 64. The longest proof fits in a datagram beside the longest mix (`CaptureProofTest`).

**Wrong guess.** The first version treated a description that a mixer sealed after losing etcd as not final either. That made every singer who was muted while offline wait for a week after a plain loss of etcd. Such a description is final, and a proof still extends it.

**Cost.** A take's first announcement grows by the proof: about 20 bytes a singer, the song's id and hash, and about 60 more. Each upload and spool checkpoint carries it too.
After a loss of both the mixers and etcd, a singer who sang on past a mute keeps those frames for 8 days, and cannot declare the stem meanwhile. Libraries of release 0.2.0 send no proof, so they keep their frames but cannot save them in the cases above.

**Left.** If the stores have a mute's fence but not its window, and the description shows the window as open, uploads after the mute are accepted. The mute's answer waits up to 700 ms for that window. Refusing instead would lose the whole backlog from before the mute, because a fence has no tick.
