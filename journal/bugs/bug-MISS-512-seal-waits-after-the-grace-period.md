# MISS-512: a vanished singer's take waited for its turn after the grace period

**Found by.** A reviewer of [the window of background writes](../waves.md), which caused it.

**How it showed.** With 66 mixers and etcd syncs of 150 ms, 226 and 193 of 390 takes whose singers had vanished were unfinished after 30 s, against 0 and 2 before (measured).

**Cause.** A seal could wait 15 s for its turn and its finish 5 s, which left 10 of the promised 30 s. Such a take has already waited 20 s for its singer.

**Fix.** Its seal goes first, and waits for at most 2 s. Such seals are then hardly paced.

**Test.** `StopWaveTest.TakesOfVanishedSingersFinishWithin30SecondsOnASlowEtcd`, which fails without the fix. In the reviewer's case, the last of 390 takes now finishes after 21.5 s (measured once).
