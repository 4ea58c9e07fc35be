# MISS-3: a rolling restart doubled what a full cluster admitted

**Found by.** An independent tester, mixer.

**How it showed.** After three restarts, 1,200 seats were reserved of a capacity of 600
(`tests/repro/mixer/restarted_mixer_overadmits.py`).

**Cause.** A restarted mixer admitted new rooms into the seats that its peers' excess rooms had to return to.

**Fix.** Admission subtracts the net excess of the peers, in which a draining peer counts with all its seats. The sum is
net, because in a large cluster twelve mixers would otherwise each keep seats for one peer's excess.

**Cost.** A restarted mixer in a full cluster refuses new rooms.

**Tests.** `Admission.ReplacementMixerKeepsItsSeatsForTheRoomsOfOverloadedPeers`.
