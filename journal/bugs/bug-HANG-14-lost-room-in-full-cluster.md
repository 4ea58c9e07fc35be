# HANG-14: in a full cluster, a lost room's take did not finish

**Found by.** An independent tester, mixer.

**How it showed.** 60 s after the song's end, the take was still `recording`
(`tests/repro/mixer/lost_rooms_unplaced_in_full_cluster.py`).

**Cause.** Recovery needed the room's full seat price, even only to seal a take.

**Fix.** If every mixer refuses a room with an open take, the sweep offers it again with `may_defer_seats`. The mixer
then runs its timers and commands, and reserves the seats at the first join that finds them free.

**Cost.** One optional RPC field. Such a room waits for seats on that thread or a peer ([HANG-37](bug-HANG-37-room-without-seats-stays.md)). If it changes its primary meanwhile,
the successor reserves the seats, as in any takeover.

**Tests.** `Admission.FullMixerFinishesTheTakeOfALostRoomAndAdmitsItsMembersLater`.
