# LOSS-2: One wrong clock made retention delete new takes

## Found by

Independent testers of the take store, the platform and the operator's tools.

## Symptom

With one mixer's wall clock 3 days behind and `retention_days` 1, the next sweep deleted that mixer's takes
(`tests/repro/store/retention_with_wrong_mixer_clock.py`).

## Cause

Two stores agreed on the cutoff, but compared it with `started_unix_ms`, which comes from one mixer.

## Fix

Fence replies carry the replica's wall time. The first seal stores the latest of them in `TakeState.sealed_unix_ms`,
revisions and merges keep it, and a take expires by the later of the two times.

## Cost

Two additive fields. The period starts at the seal instead of the take's start. A clock that is ahead at the seal keeps
the take for that much longer. Takes sealed by earlier versions have only the mixer's time.

## Tests

`Removal.WrongClockOfTheMixerAndTheSealingStoreDoesNotShortenTheRetention`. It sets the wrong start time itself, and
fails without the fix. In the scripts, peers can outvote the wrong mixer ([WRONG-101](bug-WRONG-101-wrong-clock-moves-swept-room.md)).

## Rejected options and limits

The sealer's clock alone, or the median of the mixer and two stores: a mixer and a store can share a machine, and so a
clock.
