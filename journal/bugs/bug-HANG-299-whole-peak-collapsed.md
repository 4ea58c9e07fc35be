# HANG-299: the whole peak collapsed (no longer does)

**Found by.** [Its first run](../peak.md#the-whole-peak), which refused 40% of the rooms, changed primary 8,766 times without a fault, and was not traced.

**Cause.** That run cannot be examined. [A fifth collapsed](../peak-timeline.md#run-a-a-collapse-without-a-fault) with the same signs: a few slow machines raised alarms and moves, slow commands multiplied the reads of etcd, and etcd never recovered.

**Fix.** Those of HANG-294, HANG-295 and HANG-300. The second run also had other machines, with less stolen time, and smaller mixers, so the fixes' own share is unknown.

**Result.** 154,795 singers, with every frame saved and read back. What it still misses is MISS-510, MISS-511 and WRONG-229.
