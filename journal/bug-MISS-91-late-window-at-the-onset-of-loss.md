# MISS-91: a full mixer is late when loss begins

**Found by.** `worst-case.toml` with the standard profile, in 1 of 3 runs at 720 seats and 1 of 2 at 810 (measured; [every run](seat-price.md#the-price-of-the-whole-path)).

**Symptom.** In the 10 s after all links start to lose 10%, one mixer sends 3.4 to 4.8% of its mixes late, the longest gap is 250 ms, and the host reports no steal time. The mixer then recovers.

**Guess, not tested.** Loss raises the cost of a seat at once: concealment, repeats and alarms. A thread that falls behind alarms more clients, which then stream to the standbys too.

**Also untraced.** One run of `reference.toml` with AF_XDP at its default limit had a command p99 of 5.5 s and a save p99 of 2.4 s.

No test in CI shows either.
