# SEC-267: frozen mixers undid a complete erasure (fixed)

**Found by.** A review of the design, then shown on real processes.

**Symptom.** A take started while the stores were paused. Its mixers froze, etcd was lost, and the singer was erased. The mixers resumed, and sealed the take with that singer.

**Cause.** An erasure was recorded per take, and neither etcd nor a store knew this one.

**Fix.** The stores apply [the record by subject](../erasure-by-subject.md) in the write that makes the take readable.

**Cost.** See that entry.

**Tests.** `ErasureTest.CoversATakeThatOnlyFrozenMixersKnew`, `ErasureRecord.CoversATakeThatAFrozenMixerSealsAfterARecovery`, `CoversATakeThatTheStoresSealFromItsSavedDescription` and `ErasureRecord.Spares*`.
