# HANG-12: a primary that was cut from the coordinators got no command

**Found by.** An independent tester, history.

**How it showed.** With the packets between one mixer and the coordinators dropped, 8 of 8 commands to its room failed
(`tests/repro/history/primary_cut_from_coordinators.py`).

**Cause.** The mixer was healthy by every measure that moves a room, and a coordinator knew only the direct path.

**Fix.** If a mixer leaves a poll unanswered for 300 ms, the coordinator pings it through a random other mixer. While
only that works, each command, join and status request goes both ways. The requests are idempotent, and a rejection
stays `unknown_outcome` while the other copy is unanswered.

**Cost.** Mixers now serve `RelayRequest`. In a small cluster, a command at the start of the cut waits for up to 550 ms.

**Tests.** `RoomRouterTest.MixerThatLostOnlyTheCoordinatorsGetsRequestsThroughAnother`.

**Failed attempts and wrong guesses.** Relaying whenever a poll had failed also doubled the requests to a primary that
was merely slow, which `SlowPrimaryGetsOneAttemptPerCoordinator` caught. Regression seed 1741 looked like this bug, but
its partition also cuts etcd. Its cause is in [MISS-36](bug-MISS-36-commands-with-slow-etcd.md).
