# HANG-41: a store's request gate never reopened

**Found by.** An independent tester of the take store's fixes.

**Symptom.** With etcd, the mixers and one store down, a stall of another made every later read take 4 s. The fix of [WRONG-44](bug-WRONG-44-resumed-store.md) caused this.

**Cause.** A held poll times out after 1 s, and the next follows up to 0.4 s later. That counted as a new gap of over 1 s, which closed the gate again.

**Fix.** A gap counts from 2 s.

**Cost.** The gate misses a replacement that starts, acknowledges a write and gives the address back within 2 s.

**Tests.** `Trust.RequestGateReopensWithoutEtcdWhileHeldPollsTimeOut` fails without the fix; `tests/repro/known/request_gate_stays_closed.py`.
