# LOSS-6: One member's declarations stopped a take's revisions

## Found by

An independent tester, privacy and abuse.

## Symptom

A guest declared 4,096 ranges for each of 132 runs. The manifest exceeded the message limit, and another singer's
acknowledged upload was in no revision (`tests/repro/privacy/oversized_declarations_block_revisions.py`).

## Cause

The limit applied to each declaration, but not to their number.

## Fix

A seal keeps four maximal declarations' worth of ranges per member and sixteen per take. It makes the largest
declaration of the member with the most ranges undeclared until both hold. This also repairs takes that were already
stuck.

## Cost

A member past the limit is never complete. Their frames are kept.

## Tests

`Quota.OversizedDeclarationsCountAsUndeclaredAndStopNoRevision`.
