# MISS-54: alac in caf refused

## Found by

A developer, decoder, from a tester's lead.

## How it showed

ALAC in a CAF file at 8 to 22 kHz can be refused.

## Cause

Suspected: the length check counts the padding of the last packet. A unit test written for it did not reproduce the refusal.

## Fix

Open.

## Tests

None.
