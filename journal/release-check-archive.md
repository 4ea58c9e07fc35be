# The release check of the archive and sharing

An independent check of what the documents promise about finished takes: by a recorded run under faults, and by reading the code behind each promise.

## The recorded run

`tests/load/record_archive_history.py` starts three etcd members, four stores, three mixers, three coordinators and MinIO, with `archive_keep_s = 5`.
About 45 client threads record takes by uploads of known packets, upload late, read, list, link, revoke, save mixes, delete and erase, mostly on the takes that are being sealed, copied and moved.
Each request goes to a random coordinator. Up to four faults overlap: kills, pauses, partitions and restarts of every node and of MinIO, a lost store disk, and a receiver that answers 500.
Under that load, etcd is lost and recovered, and later the whole cluster is killed and restored from the bucket. Each of the three periods ends with an audit of every take.

`check_archive_history.py` has 19 checks, and fails one that has no case. With `--mutate`, each must also find a fault planted in the record, such as a stale response repeated after an erasure.

| Run | Seed | Code | Takes | Requests | Faults | Result (measured, on 8 to 22 cores of a machine with a load average of 60 to 200) |
|---|---|---|---|---|---|---|
| 1 | 892155979 | d9124fa9 | 144 | 13,074 | 58 | 6 violations of `take_presence`: [WRONG-148](bugs/bug-WRONG-148-existing-take-not-found-during-erasure.md). 5 errors of the recorder, which expected a position of an unreachable room |
| 2 | 524194335 | With WRONG-145 to 148 fixed | 201 | 19,558 | 85 | None, after the second correction below |
| 3 | 740332448 | 7735dcc0 | 153 | 14,159 | 73 | None. The restore found two interrupted copies |
| 4 | 967355758 | 7735dcc0 | 179 | 15,794 | 76 | None |
| 5 | 911171854 | 7735dcc0 | 177 | 19,663 | 70 | 3 violations of `saved_mix`: [WRONG-150](bugs/bug-WRONG-150-applied-save-reported-as-refused.md) |
| 6 | 543122005 | 734d8da2 | | | | **No verdict:** it had not ended after 430 s. After the restore, etcd's reads took up to 0.8 s and its leader missed 188 heartbeats a minute, and uploads and erasures got 503 for two minutes after the last fault. Its cores then had up to 19 runnable threads each, so the cause is inferred to be CPU starvation |
| 7 | The same, on other cores | 734d8da2 | 132 | 13,252 | 70 | None, after the last correction below. The recorder timed out after its last record, probably while it removed its files |
| 8 | 287226851 | 322c8e87 | 191 | 18,661 | 78 | None |

A seed fixes the random choices, but not their interleaving. About a fifth of the requests reached a node that was down. The restores of runs 1 to 4 lost 0 to 3 finished takes each, which were not yet copied.

The checker was wrong four times. Its `etag` check compared only a download's first block, which its planted fault showed.
It took two `take_revised` events for one when a restore had reused a revision's number, so an event's identity now includes its cluster.
In run 3, the fault for `link_scope` was planted in a page that showed no take, and so was not found.
In run 7, `etag` reported 31 violations because it took a range with the new `Content-Range: bytes 0-16383/*` for a whole file. It now compares such a range's bytes.

## Promises

Cases are summed over runs 2 to 4.

| Promise | Verdict | Evidence |
|---|---|---|
| No read or list that starts after a deletion shows the take | Holds | `deletion`, 13,473 cases |
| Nor, after a complete erasure, the voice or the id, also in events and webhooks | Holds | `erased_audio`, 7,079; `erased_id`, 7,685 |
| A removal deletes the archived and the kept files before it succeeds | Failed for an interrupted copy: [WRONG-147](bugs/bug-WRONG-147-interrupted-copy-outlasts-deletion.md), fixed | `bucket_purge`, 684, which includes `cuckoo archive verify` |
| A revoked link opens nothing, on any coordinator, also after a recovery or a restore; no other link is refused | Failed: [WRONG-145](bugs/bug-WRONG-145-link-survives-revocation-after-restore.md), fixed | `revocation`, 2,859 |
| A download in progress ends within 5 s of a removal or revocation | Failed: [WRONG-149](bugs/bug-WRONG-149-stalled-download-outlasts-revocation.md), fixed | Simulated only |
| A link shows no user id, a limited one no stem, and only a participant's saves | Holds | `link_scope`, 4,027 |
| A saved mix is read until it is replaced, renditions follow it, and one of concurrent edits succeeds | Holds, after WRONG-150 | `saved_mix`, 4,362; `rendition_follows_mix`, 409; `mix_precondition`, 111 |
| Revisions never go back or change, unless a restore loses one that was not copied | Holds | `revision_order`, 2,515; `revision_content`, 5,493 |
| One ETag is one string of bytes, rendered or kept, whole or in ranges | Failed: [WRONG-146](bugs/bug-WRONG-146-etag-names-other-bytes-after-restore.md), fixed | `etag`, 3,076 |
| Hashes and frames are those that were sent, and every acknowledged late upload becomes part of the take | Holds | `sung_frames`, 6,583; `uploads`, 1,918. Frames came by uploads, not through mixers |
| A take gives the same answers wherever it is | Failed: WRONG-148, fixed | `take_presence`, 19,813; no 500 and no crash in `failures`, 49,511 |
| A restored cluster serves every copied take, and copies follow within seconds | Holds | `copy_before_restore`, 275, and all other checks after the restore |
| Paged lists are complete, ordered and without repeats | Holds | `lists`, 11,271 |
| Webhooks are signed, at least once, and in order per room; `events_lost` follows a recovery | Holds | `webhooks`, 12,803. The receiver failed for up to 7 s at a time |
| Retention deletes moved and copied takes | Holds, after WRONG-147 | `test_retention_deletes_moved_and_copied_takes`, on real nodes with stepped clocks and no faults |
| Takes of 3f11dee7 move with their hashes; unsafe buckets are refused | Holds | The existing tests of `tests/regression/test_archive.py` passed |
| The expiry of markers after 8 days, the purge after an hour, rolled-back disks | Not checked on real nodes | `tests/archive` passed, with 20 new seeds (simulated) |
| Loudness, formats, the share page in a browser, a CDN, events in the bucket, a receiver's outage of a day, all speeds and costs | Not checked | |

## Found by reading, and left

- A revoked link that names a revision which does not exist gets 404 with the newest number, instead of 403. It opens nothing.
- The empty objects under `renditions/v1/users/` of a deleted take stay until the sweep or an erasure.
- The `take_revised` event of an upload to a moved take is also lost if the bucket applies the write without answering. The manual named only etcd and the coordinator.
  In runs 1 and 2, 6 revisions had no event, each beside a fault of etcd or a coordinator, the recovery or the restore.
