# Deciding a saved mix once

## Problem

[The first design](take-annotations.md) ran Disk Paxos with the saved mix as its accepted value, so readers saw values that were not decided. Under plain concurrent edits, 9 to 25% of the 412s were for a mix that had been saved, and a few confirmed edits were replaced by a save that ran twice (measured by a tester).

## Options

| Option | Assessment |
|---|---|
| Answer 504 whenever a written mix meets a higher ballot | No false 412, but up to a quarter of the conflicts would be unknown, and readers would still see a mix that a save with the former `If-Match` then replaces. Not built |
| Keep the visible write, and record its ancestry | A save learns its outcome, but the same undecided mixes stay visible. Not built |
| Let readers finish the decision | Every playback request could need a write. Not built |
| **A proposal that readers ignore, and a third write for the decision** | Chosen |

A proposal belongs to the mix that it would follow, and the merge drops it when that mix is replaced. An attempt that finds a proposal completes it before its own, as Paxos requires, so a save that got 504 can take effect just before the next one.
Each mix lists the ids of its 32 predecessors. A save whose proposal was completed by another reads its outcome there.

The former pause of 100 to 200 ms between attempts would let a busy editor push an id out of that list. The pause is now a multiple of the failed attempt's own duration, which also suits a slow bucket.

`models/mix_save.pml` checks three savers. It finds a saver that ignores a proposal, skips its last read, or forgets its own proposal.

## Upgrades

A store of the former release drops the new fields. A save reads its proposal back before it decides, so it fails rather than guesses, and a rolling upgrade restarts the stores first.
