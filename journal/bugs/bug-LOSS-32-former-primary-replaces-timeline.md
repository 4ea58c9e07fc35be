# LOSS-32: a former primary replaced a take's timeline by an older one

**Found by.** An independent tester, recorded histories.

**Symptom.** A primary was suspended, its successor applied a seek, and etcd lost its data. When the first primary resumed, the take lost the seek and grew from 15 s to 55 s, and an upload of 150 frames was refused for good.

**Cause.** A mixer that finds its record gone adds a stop to the record that it last saw, and seals. Any mixer's description outranked the timeline that the primaries had saved on the stores.

**Fix.** If the saved timeline continues past the stop of an interrupted description, the stores keep only that description's participants. The take is then a recovered one, so the true primary's description can still replace it.

If the successor started no further segment, the stores cannot see that the stop is too late. The mixer therefore sets `abandoned_tick` if the song has no length and no member is connected
(`SingingRoom.TakeOfALostRecordDoesNotGrowByThePrimarysSuspension`).

**Cost.** None outside that case.

**Tests.** `Revision.FormerPrimaryDoesNotReplaceALaterSavedTimeline`, with the former primary first and second to seal; `tests/repro/known/former_primary_replaces_timeline.py`.

**Rejected.** Frames of a later segment as evidence: uploads can add those to a correctly described take ([LOSS-15](bug-LOSS-15-seek-lost-with-etcd.md)).
