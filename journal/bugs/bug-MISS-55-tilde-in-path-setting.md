# MISS-55: tilde in path setting

## Found by

A developer, configuration, from a tester's lead.

## How it showed

A path setting such as `~/x` creates a directory named `~`.

## Cause

The path is taken literally. So is `--data-dir=~/x`, which a shell does not expand.

## Fix

A path setting or a directory flag that starts with the component `~` is refused with status 2, unless that path exists:
it can hold a node's data. Expanding it would move such a node to an empty directory.

## Cost

A new directory named `~` must be written as `./~`.

## Tests

`ConfigTest.RefusesATildePathUnlessItExists` and `RealProcessCommandTest.RefusesATildeInADirectoryFlag`.
