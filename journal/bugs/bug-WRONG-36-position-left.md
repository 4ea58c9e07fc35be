# WRONG-36: a seek or stop while paused reported position_left 0

**Found by.** Independent tester, clients

**Symptom.** Both events had 0 in place of the paused position.

**Cause.** Such an event starts no segment, and the field was read from the empty one.

**Fix.** It is the previous state's `resume_frame_index`.

**Cost.** None.

**Tests.** `EventQueueTest.SeekAndStopWhilePausedReportThePositionLeft`,
`tests/repro/client/position_left_while_paused.py`.
