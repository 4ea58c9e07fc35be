# MISS-87: a store that restarted in a healthy cluster had no vote until the room's next event (fixed)

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** One store restarted during a take. 20 s later, etcd, the primary and another store died. With two mixers and two stores left, the room saved nothing until etcd returned (L10, S10). Clients kept the frames.

**Cause.** Since the fix for restarted stores in [LOSS-33](bug-LOSS-33-former-primary-saves.md), a store votes only after a request from a mixer that has verified its sequence. A healthy primary sent one only after an event.

**Fix.** During a take, a healthy primary also sends its sequence every 5 s. The request and the store's rule are unchanged.

**Cost.** Three small requests per open take every 5 s. A loss within those 5 s still finds the store without a vote ([MISS-70](bug-MISS-70-last-mixer-stops-saving.md)).

**Tests.** `SaveFenceTest.StoreThatRestartsInAHealthyClusterVotesWithoutAnotherEvent`, `tests/repro/history/restarted_store_never_verified.py`.

**Rejected.** Sending only when a store registers again would miss a store that joins the room's group, or that the mixer reaches later than etcd does.
