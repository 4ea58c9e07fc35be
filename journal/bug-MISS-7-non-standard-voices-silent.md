# MISS-7: voices with non-standard Opus were silent in the live mix (partly fixed)

**Found by.** Known from reading; shown by an independent tester, known bugs.

**Symptom.** On an otherwise idle mixer, three `any` rooms with 21 wideband voices heard only some of them. And in a full cluster,
`standard` rooms whose members leave prediction on fall silent when another mixer crashes.

**Cause.** A mix thread had 16 fallback decoders whatever its load. In the second case, the failover uses up the unused seats that paid for those voices.

**Fix.** A thread has one more decoder for every six unused seats, and gives them up as the seats fill. A decoder takes up to 125 us per frame.

**Cost.** The memory of one libopus decoder per six channels. One division per batch of rooms on the frame path.

**Tests.** `FallbackLimitTest.LimitFollowsTheUnusedSeatCount`, `tests/repro/known/any_profile_voices_silent.py`.

**Remaining.** A full thread still has 16 (`FallbackLimitTest.ExpectedFailureMiss7FullThreadMixesAllSenders`), and the second case is unchanged
(`tests/repro/known/predictive_voices_silent_after_failover.py`). To mix any Opus on a full thread, an `any` room would have to reserve six
seats per member instead of the documented quarter more. Mixing such voices without reserved time would make the other rooms late. Neither was built.
