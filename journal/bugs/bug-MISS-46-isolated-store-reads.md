# MISS-46: A store that reached no peer delayed every page of a read

## Found by

The developers, with seed 42009555.

## Symptom

A read timed out although two replicas had the take (simulated).

## Cause

The replica that was asked first lacked a chunk, and waited for its unreachable peers again for each page.

## Fix

It refuses at once while every other store is unresponsive, and the reader asks the next replica.

## Cost

None.

## Tests

`LastCopy.StoreThatReachesNoPeerRefusesAReadOfWhatItLacksAtOnce`.
