# SEC-4: forged Hellos locked members out of a room

**Found by.** An independent tester, privacy.

**How it showed.** With 10,000 forged Hellos a second that named the room, a singer never connected
(`tests/repro/privacy/forged_hellos_lock_out_room.py`).

**Cause.** The room's one rate limit was charged before the control thread authenticated the Hello.

**Fix.** The mix thread verifies the code first, and charges the limit of that member's seat. A former member's Hello is
dropped. Joins that the thread does not know yet share a separate limit.

**Cost.** Two HMACs per secret on the mix thread, for each Hello that names one of its rooms.

**Tests.** `MixThreadPairTest.HellosOfOtherSendersDoNotLockOutAMember`.
