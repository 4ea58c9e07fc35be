# LOSS-5: One member's uploads kept a take from sealing

## Found by

An independent tester, privacy and abuse.

## Symptom

2,200 uploads within the rate limit made 1.1 million blobs. The fence reply exceeded the message limit, so nobody's
frames could be read, and restarted stores never became verified (`tests/repro/privacy/upload_flood_blocks_seal.py`,
`upload_flood_blocks_store_restart.py`).

## Cause

Nothing bounded what a member adds to an open take: its view has no stems, and every distinct payload is a new blob.

## Fix

Each store counts a member's uploaded blobs per take (16,384) and bytes per block (8 MiB), and refuses more before it
acknowledges them. The API answers 429, so a client keeps its frames. A repeated upload is not charged again. A mixer's
writer has the same quota for new chunk streams, declarations, and chunks beyond two that a member fills at once.

The message limit rises from 16 to 64 MiB and a take's blob limit to 3 million, which hold the quotas of all 64 members
(calculated). A manifest is fetched in a page of its own.

## Cost

Two index writes per uploaded blob, and one map look-up per chunk stream on a mixer's control thread. One request field,
one outcome and the index keys `q` are new. Counters are not copied by repair, so a new replica starts at zero.
A link's send queue still holds two messages of the largest size, and so now 128 MiB.

## Tests

`Quota.UploadsOfTooManyBlobsOrBytesAreRefusedForThatMemberAlone`,
`Quota.StreamOfScatteredFramesEndsAtTheQuotaAndOthersAreStillSaved` and `Quota.RepeatedUploadIsChargedOnce`.

## Rejected options and limits

A quota per take would let one guest block everyone. A quota in proportion to the take's length would depend on a
coordinator's clock.
