# WRONG-110: muted frames can be reported as lost after a kill

**Found by.** Reading the second fix of MISS-51. It has no test.

**Cause.** Frames that were captured before the app heard of a mute wait behind the backlog, and the mark that their refusal is no loss is only in memory.

**Still open.** The spool would have to store that mark.
