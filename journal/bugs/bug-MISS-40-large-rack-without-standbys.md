# MISS-40: mixers of a large rack had no standbys

**Found by.** An independent tester, history.

**How it showed.** With racks of 17, 2 and 2 mixers, 22 of 40 rooms had no standby, and one crash gave a gap of 5.5 s
(`tests/repro/history/large_rack_has_no_standbys.py`).

**Cause.** The ring ends in a run of the largest rack, in which a mixer's twelve neighbours are all excluded.

**Fix.** A mixer with fewer than two peers also pairs with mixers of other racks, in turn. The peers in balanced
clusters are unchanged.

**Cost.** A mixer of a small rack can have more than twelve peers. The large rack now admits only what the other racks
can take over, so such a cluster advertises much less capacity.

**Tests.** `PeerSet.EveryMixerOfALargeRackHasTwoPeersInOtherRacks`.
