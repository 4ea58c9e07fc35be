# WRONG-66: alignment in reference run

## Found by

The lead developer, in a benchmark.

## How it showed

One run of the reference workload had one violation of `alignment`, which is not traced.

## Cause

Unknown. One of five completed runs at 0002a18 failed, and none of three at f00763d. Only the failed run's totals were kept. Its `admission` violation follows from any other violation in a full cluster.

## Fix

Open.

## Tests

None.
