# MISS-432, MISS-433: a singer in a tunnel is silent after a longer route, or after a failover (fixed)

**Found by.** An independent tester, on real processes.

**Symptom.** A singer's one-way delay rises from 10 to 85 ms. Over TLS the others hear nothing for 7 s, and over UDP for 0.16 s (MISS-432). If a standby had mixed briefly before that change, a later failover has a gap of 3 s (MISS-433). Both are measured.

**Cause.** The deadline ignores frames that a best-effort link has held up, which are those 25 ms behind the link's base delay. That base grew by only 10 ms a second, and only while the mixer mixed.

**Fix.** Twenty consecutive frames within 25 ms of each other set the base delay. A retransmission releases frames with falling delays, and a filling queue with rising ones. A mixer that starts to mix forgets the base delay, as it does the deadline's delays.

**Cost.** A longer route still conceals a singer in a tunnel for about half a second. A queue that stands at one length for 0.4 s now raises the room's deadline, within its limit.

**Tests.** `HeldFrameTest` and `MixRoomTest.MixerThatResumesMixingForgetsABestEffortMembersFormerDelay`.
