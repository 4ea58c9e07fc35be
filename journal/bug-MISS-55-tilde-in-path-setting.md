# MISS-55: tilde in path setting

## Found by

A developer, configuration, from a tester's lead.

## How it showed

A path setting such as `~/x` creates a directory named `~`.

## Cause

The path is taken literally.

## Fix

Open.

## Tests

None.
