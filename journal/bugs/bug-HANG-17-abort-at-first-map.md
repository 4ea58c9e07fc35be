# HANG-17: a store aborted while it made the first map

## Found by

An independent tester, take store.

## How it showed

SIGABRT from `std::bad_optional_access`, if one of the first two stores had been stopped for 15 s when the third started.

## Cause

Three reports allowed a first map, but only present stores get groups.

## Fix

The first map needs three present stores.

## Cost

None.

## Tests

`Placement.FirstMapWaitsForThreePresentStores` aborts without the fix. `tests/repro/store/first_map_with_stopped_store.py` passes.
