# LOSS-33: a primary that was cut off saved a replaced device (partly fixed)

**Found by.** An independent tester, privacy.

**Symptom.** A partition of 20 s left the primary and a singer's phone without etcd. The singer joined from a second device on the other side. Both devices got
acknowledgements for the same positions, and the take lacked about 850 of those frames. With the stores on the other side, the same happened when the partition healed.

**Cause.** A mixer checks a frame against its own copy of the capture windows. Nothing stopped a mixer whose copy could be out of date, and a stem has one frame per position.

**Fix.** A mixer without etcd passes no frame to the stores while it has lost both of the room's other mixers, one of them and the stores, or most of its peers. That also covers a
standby that takes over on the small side. It resumes only when the record in etcd shows that it has every event, or, after 3 s without etcd, the other mixers do. A primary that has
etcd reads its record every 500 ms while a standby is lost and a member has just fallen silent, and so learns of a successor that only it cannot reach.

**Cost.** One test of a flag per saved frame. While etcd is down, a room that has one mixer left of two or three saves nothing, and its clients keep the frames.

**Tests.** `SaveFenceTest`, `models/save_fence.pml`, `tests/repro/history/former_primary_saves_replaced_device.py`.

**Remaining.**
- Two of a room's mixers, two of its stores and half of the peers can be on the side without etcd. They see exactly what they would if etcd were down and one mixer dead, when the room
  must keep saving. The third mixer sees what it would if two were dead, when commands must apply. So no fence keeps both promises.
  This is a choice: for two mixers, saving without etcd comes before excluding those frames, and for one mixer it does not.
  `SaveFenceTest.ExpectedFailureLoss33TwoMixersAndTheStoresAreCutOff` shows it.
- The fence needs the time in which a node notices a loss of etcd: about 0.9 s, and 2.3 s from 300 nodes up. A mute or second join within that time can still be missed for the rest of it.

**Rejected.** A filter at the seal would drop acknowledged frames, and could not choose between two devices, because a stored frame does not name its run.
