# Which pass is rendered

## Problem

Every client captures in every segment. When one friend sang the chorus again, the others' room noise was their last
pass, and replaced what they had sung.

## Options

These were compared by reasoning and on synthetic tones; none was tuned on recordings of real rooms.

| Option | Fault |
|---|---|
| One decision per pass | A singer who repeats the chorus and then only listens loses the next verse. It also needs the whole pass decoded before any byte range |
| The louder frame | Alternates between passes within a note, and keeps a loud mistake |
| A fixed threshold per frame | Fills each breath with the earlier pass, and drops a quiet microphone |
| Phrases, against a relative threshold (chosen) | A mistake of the earlier pass stays if the later one is silent there for over 2 s. A cough, or a backing track that leaks in above -35 dBFS, counts as singing |

The decision for a frame depends on 3.2 s on each side, so blocks still render independently. Only blocks in which two
passes overlap are decoded for it. The `pass` parameter corrects a wrong decision.

Frames past a segment's end used to be dropped, because the room never played those positions. A singer who was offline
did hear and sing them, so they are now part of that singer's pass.
