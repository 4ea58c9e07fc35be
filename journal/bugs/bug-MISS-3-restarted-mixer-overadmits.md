# MISS-3: a rolling restart doubled what a full cluster admitted

**Found by.** An independent tester, mixer.

**How it showed.** After three restarts, 1,200 seats were reserved of a capacity of 600
(`tests/repro/mixer/restarted_mixer_overadmits.py`).

**Cause.** A restarted mixer admitted new rooms into the seats that its peers' excess rooms had to return to.

**Fix.** Admission subtracts the net excess of the peers, in which a draining peer counts with all its seats. The sum is
net, because in a large cluster twelve mixers would otherwise each keep seats for one peer's excess.

**Cost.** A restarted mixer in a full cluster refuses new rooms.

**Tests.** `Admission.ReplacementMixerKeepsItsSeatsForTheRoomsOfOverloadedPeers`.

## With several mixers in a rack

**Found by.** An independent tester, failover.

**How it showed.** A rolling restart of six mixers in two racks left 800 seats reserved of 720 (`tests/repro/history/rack_restart_overadmits.py`).

**Cause.** A mixer's peers exclude its own rack, so the excess there did not count.

**Fix.** While any mixer is above its capacity, a coordinator refuses a room unless the sum over all mixers has the seats.

**Cost.** One more pass over the mixers per admission. The sum is as old as the last poll, so a burst can still pass it.

**Tests.** `AdmissionTest.FreeSeatsAreKeptForTheExcessOfOtherMixers`. The script now shows 720 of 720 seats, and passes if the rack is lost
30 s later (`tests/repro/history/rack_lost_after_rebalancing.py`).

## A rack lost before rebalancing (partly fixed)

**How it showed.** `rack_restart_overadmits.py` loses the rack 2 s after the last restart, which put 260 seats on a mixer with a limit of 240, for good.

**Cause.** The restart of the second rack leaves nearly all rooms on the first. Quotas for first standbys cover only a mixer's capacity, so the rooms beyond it keep the standbys
that they have, and the newest mixer gets too few. In the simulator the survivors took 128, 256 and 264 seats, with limits of 216. Rooms moved only to a peer below its capacity, and none was.

**Fix.** A thread above its seat limit hands the excess to peers below theirs, 3.5 s after a room's last change of placement. All three have 216 seats 5 s after the takeovers.

**Cost.** Those rooms move once more.

**Test.** `Admission.MixersReturnToTheirSeatLimitsAfterARackIsLostBeforeRebalancing`.

**Still open.** The excess of those 5 s is that test's expected failure. A mixer becomes a first standby only after a poll and two changes of placement, about 2 s, so no
choice of standbys can use its seats if the rack is lost sooner after its start.

## The excess itself (fixed)

**A wrong guess.** The paragraph above blames the newest mixer's lack of time. In fact it was first standby for 248 seats, and an older one for only 72: beyond the quotas, nothing balanced the roles.

| Change | Most seats on a survivor, with a limit of 216 and all 648 seats taken |
|---|---|
| None | 312 |
| A thread above its capacity gives each peer a share of all its seats, by the seats that the peer has below its limit | 232 |
| Of two standbys without quota for the whole room, the one with more ranks first | 220, which is one room over |
| Also: move only rooms whose first standby is the target | 220. Left out, because rebalancing then stopped two rooms short |

With the loss up to 8 s later, six of seven runs had 220, and one 232: the target of a move ranks first whatever its quota. While a mixer of a full cluster restarts, no choice of standbys covers a rack, and `covered_loss` says so.

**Test.** `Admission.MixersStayWithinTheirSeatLimitsIfARackIsLostBeforeRebalancing`.
