# MISS-54: alac in caf refused

## Found by

A developer, decoder, from a tester's lead.

## How it showed

ALAC in a CAF file at 8 to 22 kHz can be refused.

## Cause

The stated length counts the last packet as full. At a low rate, its 4,096 samples exceed the tolerance of 150 ms.

## Fix

The tolerance is one packet, whose length is in the codec's configuration.

## Cost

None.

## Tests

`AudioFileTest.ReadsAlacInCafAtLowRatesOnlyIfItIsIntact`.

## Attempts and wrong guesses

The first test passed without the fix, because its last packet was nearly full.
