# SEC-23: a modified app can add to its own stem through a cut-off mixer

**Found by.** A review of the [capture fences](capture-fences.md), by reading. It has no test.

**Cause.** A run's own leave and a stop write no fence. A mixer that missed either still accepts that run's frames. After the run's last declaration,
a later mute or removal ends no capture, and so writes no fence either.

**Still open.** A fence for every leave and stop would close it, at the price of a store sync for each, and of 503 for them without two stores.
