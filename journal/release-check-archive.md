# The release check of the archive and sharing

An independent check of what the documents promise about finished takes: by a recorded run under faults, and by reading the code behind each promise.

## The recorded run

`tests/load/record_archive_history.py` starts three etcd members, four stores, three mixers, three coordinators and MinIO, with `archive_keep_s = 5`.
About 45 client threads record takes by uploads of known packets, upload late, read, list, link, revoke, save mixes, delete and erase, mostly on the takes that are being sealed, copied and moved.
Each request goes to a random coordinator. Up to four faults overlap: kills, pauses, partitions and restarts of every node and of MinIO, a lost store disk, and a receiver that answers 500.
Under that load, etcd is lost and recovered, and later the whole cluster is killed and restored from the bucket. Each of the three periods ends with an audit of every take.

`check_archive_history.py` has 19 checks, and fails one that has no case. With `--mutate`, each must also find a fault planted in the record, such as a stale response repeated after an erasure.

The first run found [WRONG-148](bugs/bug-WRONG-148-existing-take-not-found-during-erasure.md).

The checker was wrong twice. Its `etag` check compared only a download's first block, which its planted fault showed.
And it took two `take_revised` events for one when a restore had reused a revision's number, so an event's identity now includes its cluster.

## Promises

`tests/load/archive_checks.py` states each one.

## Found by reading, and left

- A revoked link that names a revision which does not exist gets 404 with the newest number, instead of 403. It opens nothing.
- The empty objects under `renditions/v1/users/` of a deleted take stay until the sweep or an erasure.
- The `take_revised` event of an upload to a moved take is also lost if the bucket applies the write without answering. The manual named only etcd and the coordinator.
  In runs 1 and 2, 6 revisions had no event, each beside a fault of etcd or a coordinator, the recovery or the restore.
