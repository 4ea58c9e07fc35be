# HANG-11: with a slow etcd, a busy room's take did not finish

**Found by.** Independent tester, request history

**Symptom.** At 7 commands a second and 150 ms per sync, a stopped take stayed open until the commands ended.

**Cause.** The primary proposed its own events only while its log was idle, and withdrew them if any command came first.

**Fix.** Due events queue like commands, and are decided in their turn against the record that they would follow. Seals
start whether or not the log is idle. A change of placement waits at most 5 s for an idle log, and requires only that
the placement is unchanged.

**Cost.** None.

**Tests.** `TakeEndTest.RoomWhoseLogIsNeverIdleFinishesItsTakeAndReplacesItsStandby`,
`tests/repro/history/busy_room_starves_timers.py`.
