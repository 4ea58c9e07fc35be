# MISS-183: the record of an earlier loss stops healthy stores

**Found by.** Reading the first fix of [WRONG-111](bug-WRONG-111-abandoned-disk-returns-erased-user.md).

**Symptom.** Three stores accept a loss. A fourth goes down, the reports in etcd are lost, and the three accept a second loss. When the fourth returns, the others log "was given up" and stop serving (simulated, with the reports deleted). No take is lost or wrong.

**Cause.** Only the fourth still knew the first loss. A disk that lacks a loss of its own store counts as given up, and losses have no order that would show this one to be earlier.

**Fix.** A loss records etcd's incarnation and revision. A disk that lists a later loss of its store is not given up by an earlier one. Losses from before this change count as the earliest.

**Test.** `FormerDisk.ThatKnowsOnlyAnEarlierLossStopsNoOtherStore`.
