# Audio that was not captured

## Problem

A stem was complete if it had every frame that the app declared. An app that lost its microphone, its callbacks or its queue declared less, or declared zeros, and its stem was complete too
([LOSS-200](bugs/bug-LOSS-200-lost-microphone-records-silence.md), [LOSS-201](bugs/bug-LOSS-201-wall-clock-step-drops-voice.md), [LOSS-203](bugs/bug-LOSS-203-blocked-page-drops-frames.md)).

## Rule

The network thread accounts for every tick of a seated singer: it has a frame, it is excused by a mute, or it is missed. `CaptureGaps` finds the ticks without input, and `MissedFrameFinder` those of them at which a frame is due, for all three clients.
Dropped frames, and any stretch in which one take lacks 1 s or more, count in the declaration's `missed_frame_count`.

| Option | Result |
|---|---|
| Count in the audio callback | A device that has stopped never reports (not built) |
| One detector per cause | Misses the next cause, as the wall clock's step showed (not built) |
| Take a run of exact zeros for a lost microphone | Virtual devices and noise gates produce them too (not built) |
| Add the count to `unplayed_frame_count` | Earlier stores would honour it, but it would name a wrong cause (not built) |
| Count ticks without a frame, by the room clock (chosen) | Needs no report from the device |

## What it cannot know

- A client counts by the commands that it has heard, and [counts again](bugs/bug-WRONG-441-outage-after-unheard-stop.md) when one arrives late. One that leaves or is killed before it hears of a stop keeps its count.
- A client that never hears of a play, because the room has closed or no longer has the event, declares no missed frame for that song.
- A forward step of the room clock by 1 s or more skips positions that the singer then never sang. They count as missed.
- The count can exceed the holes by the frames that were in the device when it stopped.
- Stores of release 0.2.0 ignore the new fields, so upgrade the servers first.
