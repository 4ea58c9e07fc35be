# SEC-1: a singer's own mute ended with a seat timeout

**Found by.** Independent testers: clients, mixers, request history and guards

**Symptom.** After 60 s offline or suspended, a muted singer was heard and recorded without an unmute.

**Cause.** A resumption made a new member, which got only the settings that a host had imposed.

**Fix.** The record keeps the mute and gain of a run whose seat timed out (see LOSS-9), and its resumption restores
them. Hosts and the backend can now mute and unmute such a run, which may be singing on.

**Cost.** None beyond LOSS-9.

**Tests.** `InstanceTest.OwnMuteOutlastsASeatTimeout`, `InstanceTest.SingerWhoseSeatTimedOutCanBeMutedAndUnmuted`,
`tests/repro/mixer/own_mute_lost_with_seat.py`, `tests/repro/client/own_mute_lost_in_suspension.py`.
