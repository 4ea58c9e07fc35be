# WRONG-21: a coordinator answered from an old index

**Found by.** Three independent testers: API, history and platform.

**How it showed.** A coordinator answered 200 with old rooms or an empty feed while it was cut from etcd, while its
watch could not reconnect, or while its etcd member's log had stalled (`stale_room_list.py` in `tests/repro/api` and
`tests/repro/history`, `tests/repro/platform/room_watch_down_while_lease_renews.py`,
`tests/repro/platform/etcd_leader_log_stall_gives_stale_answers.py`).

**Cause.** The list checked only that the index had once been loaded, and the feed that the node's lease was being
renewed. A renewal says nothing about the watch, and a stalled leader renews leases from memory.

**Fix.** Before such an answer, `IndexBarrier` writes an empty key under the watched prefix and waits for the watch to
deliver it. The answer then reflects every write that completed before the request. The same write, once a second,
drives `/readyz` and `is_stale`. Every node also reads from its etcd member every 5 s, so that an idle one leaves a
stalled leader.

Reading the key would be cheaper, but proves only that the watch has reached the last such write. After an outage of all
indexers that write is old.

**Cost.** One commit per room list or empty page, shared by concurrent requests. Both fail with 503 while etcd is full
or has no leader.

**Tests.** `EventFeedTest.IndexerThatIsCutFromEtcdAnswersNothingFromItsIndex`. The periodic read has no test of its own.
