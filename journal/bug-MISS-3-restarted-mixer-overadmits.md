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

**Still open.** `rack_restart_overadmits.py` loses the rack 2 s after the last restart, which put 260 seats on a mixer with a limit of 240. The reserve assumes
that each mixer is within its capacity, which holds again only after rebalancing. No fix was tried. `Admission.ExpectedFailureMiss3RackLostBeforeRebalancing` shows it.
