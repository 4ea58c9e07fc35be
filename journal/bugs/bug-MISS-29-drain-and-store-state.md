# MISS-29: `node drain` refused a store that was down, and a replaced store stayed drained

## Found by

Independent testers, take store and operator's tools.

## How it showed

Between 5 and 15 s after a kill, the drain failed with "only 2 stores would remain". A drained store that restarted within 15 s on a
new disk stayed `drained`.

## Cause

The status took "down" from the registration, and the drain from the map. A drain ended only when the store left the map.

## Fix

The coordinator tells the drain whether the store is registered. The leader revives a lost store only after a new report. The map
records the drained disk's id, and another disk ends the drain. A store that is already draining is written off only once it is
absent, because callers poll by repeating the drain.

## Cost

One new field in the map.

## Tests

`Placement.DrainOfAStoreThatIsDownDeclaresItLostUntilItReturns` and `NewDiskEndsADrainButARestartDoesNot` fail without the fix.
`tests/repro/store/drain_down_store_refused.py`, `operator/drain_of_down_store_refused.py` and `operator/replaced_store_stays_drained.py` pass.
