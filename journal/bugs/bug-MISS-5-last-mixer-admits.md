# MISS-5: the last of three mixers admitted rooms without a standby

**Found by.** An independent tester, mixer.

**How it showed.** Once the others' leases had expired, a room got 201 with no standby
(`tests/repro/mixer/last_mixer_admits_without_standby.py`).

**Cause.** An empty set of peers was taken for a cluster of one mixer.

**Fix.** A mixer without peers reads the roster, which also lists nodes that are down.

**Cost.** The last mixer refuses new rooms until another runs or the others are retired, and reads the roster twice a
second meanwhile.

**Tests.** `Admission.LastMixerAdmitsRoomsOnlyOnceTheOthersAreRetired`.
