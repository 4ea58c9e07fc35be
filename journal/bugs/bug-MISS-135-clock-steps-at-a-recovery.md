# MISS-135: a room's clock steps when it is placed again under overload (open)

**Found by.** The history of an [overloaded run](bug-CHECK-12-checks-under-starvation.md#reproduced-with-every-violation-classified). Of 11 rooms that were examined, nine stepped back by 0.08 to 1.3 s, and two forward by 0.9 and 1.1 s (measured).
Played stamps still increased, and every frame was saved.

**Back.** The member's estimate and the coordinator's wall clock both date from the sending of the request. The mixer used them as they were, after its queue and its read of the record.

**Fix.** The mixer adds the time of that read, by its monotonic clock. With a read of 450 ms, the step fell from 451 ms to under 5 (simulated).
The time in its queue remains: only its wall clock could show that, and a wall clock may not move a member's clock.

**Forward.** The new clock is at least one second before the record's last segment. A primary that expects a slow commit chooses a later position than that.

**Why it stays.** Without that bound, the inherited position would be announced over 1 s ahead, which breaks `seek_position` instead.

**Tests.** `RecoveryDelayTest`, whose second test expects the step forward.
