# LOSS-1: a delayed creation reopened a closed room

**Found by.** Two independent testers, mixer and platform.

**How it showed.** One mixer's packets to etcd were dropped for 5 s, or the log of etcd's leader stalled. A hedged offer
created the room elsewhere, a take was sung, and the room closed. The first write then arrived and created the room
again. Revoked tickets joined, and a second take got the first one's id, so 0 of its 100 acknowledged frames were read
back (`tests/repro/mixer/late_creation_reopens_closed_room.py`,
`tests/repro/platform/closed_room_returns_after_etcd_leader_stall.py`).

**Cause.** A creation's only condition was that the record is absent, which the deletion makes true again. An
`Idempotency-Key` hid this, except after a refusal, which releases the key.

**Fix.** Every copy of a creation also claims `room-ids/ID`, under the same lease. A late copy fails on that key while
the lease lives, and on the lease afterwards, so no delay is too long. A tombstone that merely expires would only move
the limit. If etcd does not know the lease, as after its replacement, the coordinator gets another within the request.

**Cost.** One more empty key per room, for about 10 minutes, in the same commit. `CreateRoomRequest` gains
`id_lease_id`; the guard applies once both the coordinator and the mixer are upgraded. A creation without a key now
needs a lease too, so a coordinator's first admission takes two commits. After that it replaces the lease every 10 s, so
that later ones take one.

**Tests.** `AdmissionTest.LateCopyOfACreationDoesNotReopenTheRoom` and `FirstRoomAfterTheLossOfEtcdIsAdmitted`;
`models/room_creation.pml`.

**Failed attempts and wrong guesses.** Granting the lease at start-up made `SlowEtcdShedsRequestsBeforeTheyWrite` admit
4,735 seats, above its bound of 4,000, because the first round of admissions no longer waited for a lease. The refresh
now starts with the first admission, and the test is unchanged.
