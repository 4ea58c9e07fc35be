# MISS-7: voices with non-standard Opus were silent in the live mix

**Found by.** Known from reading; shown by an independent tester, known bugs.

**Symptom.** On an otherwise idle mixer, three `any` rooms with 21 wideband voices heard only some of them. And in a full cluster,
`standard` rooms whose members leave prediction on fall silent when another mixer crashes.

**Cause.** A mix thread had 16 fallback decoders whatever its load. In the second case, the failover uses up the unused seats that paid for those voices.

**First fix.** A thread has one more decoder for every six unused seats, and gives them up as the seats fill. A decoder takes up to 125 us per frame.

**Cost.** The memory of one libopus decoder per six channels. One division per batch of rooms on the frame path.

**Tests.** `FallbackLimitTest.LimitFollowsTheUnusedSeatCount`, `tests/repro/known/any_profile_voices_silent.py`.

**Second fix.** A full thread still had 16 decoders for `any` rooms that had paid a quarter of a seat per member. Such a room now takes seven seats per member, and
its decoders are outside the limit (`FallbackLimitTest.FullThreadMixesEverySenderWithAReservedDecoder`). The quarter did cover CELT with prediction, libopus's default, so that price
became the profile `celt`. Mixing such voices without reserved time was rejected, because it would make other rooms late.

**Left as documented.** A sender outside its room's declared profile is mixed only in unused time. `cuckoo_mixer_refused_frames_total` counts the rest.
