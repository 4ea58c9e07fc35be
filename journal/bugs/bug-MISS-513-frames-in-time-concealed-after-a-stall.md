# MISS-513: after a stall of all mixers, frames that came in time are concealed (open)

**Found by.** [The shared stalls at full size](../shared-stalls.md), whose fixes made it worse.

**How it showed.** With pauses of 0.15, 0.5 and 2 s and then stolen CPU time, `mix_complete` had 634 and 770 violations, against 24 and 10 before (measured, about 2,900 singers). The frames are still saved.

**Cause.** Not traced. The guess is that mixes now resume before the socket's backlog is read. The fixes are kept, because the same runs had no change of primary instead of 12 and 7, and their longest gaps under stolen CPU time fell from 1 s to 0.26. It has no test.
