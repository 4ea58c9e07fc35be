# MISS-402: a seat was reserved for a host who never came

**Found by.** An independent tester of the fix of HANG-290, which caused it. No release had it.

**Symptom.** A room of `cuckoo room invite` that the organizer controlled by the command line refused a singer its last seat.

**Cause.** The last seat was reserved while a hosts' invitation was valid, and that command always creates one.

**Fix.** The reservation is removed. The record does not say whether a host has ever been seated: `recent_events` is bounded, so a rule that read it would only make the lockout rarer. Unseating a guest for the host would cut off a singer.

**Cost.** The host's lockout of [HANG-290](bug-HANG-290-locked-out-of-a-room.md) is open again.

**Tests.** `InvitationRulesTest.SingersGetEverySeatWhileNoHostComes`
