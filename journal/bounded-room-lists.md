# A room refuses what it cannot remember

**Problem.** A room's record is written at every event, so its lists are bounded. A review by reading found five that dropped an entry on which a later answer depended.
Each case was then reproduced on the record, in `InstanceTest`, `UnsettledCaptureTest` and `CaptureGapLimitTest`.

| List | What a drop did | Rule now |
|---|---|---|
| 256 ended runs | A delayed duplicate of a first join took a seat, replaced the user's live run, and left a take incomplete | The room keeps the sequence at which the dropped run ended, and refuses older tickets of its user |
| 256 timed-out runs | The run resumed without its mute, and a host could no longer mute it | Only a run without a capture is dropped, and it then counts as ended |
| 64 unsettled captures | A later mute did not limit the capture's uploads | Only a capture whose song has ended, or that has settled, is dropped. Otherwise no take begins |
| The same list, for a settled capture | A mute was lost if the stores did not have it yet | The take that drops it waits for the stores |
| 2,100 gaps of a stopped take | Frames of each later mute were accepted | The unmute is refused |

The results of commands also expire, but the API states for how long a retry is safe. Removals, restrictions, invitations and cancellations already refused past their limits.

## Options for the ended runs

None was measured.

| Option | Outcome |
|---|---|
| A longer list | Only makes the case rarer |
| Drop nothing, and refuse every join past a limit | A room that stays open for weeks would stop admitting members, and one member could cause that |
| The join names the sequence that its app has seen | The library of 3f11dee7 sends none. A stamp by the coordinator misses a delay before it |
| One dropped sequence for the room | One member's relaunches would outdate everybody's ticket in about two minutes |
| **One per bucket of users, with drops from the largest bucket** | Chosen. Such a member outdates only the tickets of 1 user in 64. An entry grows from 8 to about 17 bytes |

**Cost.** An app that joins over 256 times with one ticket needs a new ticket.
