# CHECK-11: gaps in the checker after the relay and the new store quorum

An independent review found these. None is fixed.

| Case | Cause |
|---|---|
| A frame that reached any mixer excuses every mixer's mix | The rule for relayed frames also applies without an alarm, and to a standby's mix |
| Behind a scripted bottleneck, a marker at a wrong offset is not judged | Only unreadable markers should be exempt |
| Seed 92005 of `--store-outages` fails `all_saved` | The take waits for two singers' backlog. `find_backlog_end` starts that 20 s after the stop, but the mixer counts only the time in which the stores are writable |
| Seed 92012 fails `all_saved` | A wiped store never had both peers. `find_store_quorum_losses` must extend a comparison by a peer's silence |
