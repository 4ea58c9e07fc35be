# Refusing a frame without stalling its client

**Problem.** A mixer saved a second of audio after a mute (SEC-7), and any position past a song's end (SEC-15). It had no way to say no: a client resends a frame that is not acknowledged for ever, and cannot leave (LOSS-23).

| Option | Result |
|---|---|
| The mixer's refusal is final, and the client drops the frame | Rejected. An earlier primary can have saved the frame without its acknowledgement arriving, and the declaration would then differ from the stem |
| **The downlink names a refused serial, and the client uploads its backlog** | Chosen. The coordinator sees the stem, and the upload already corrects the declaration. It costs one byte per packet while a frame is refused |
| Acknowledge and drop, for old libraries | Rejected: an acknowledged frame must be in the take |
| Make an old library rejoin with a new key, which makes it upload | Rejected: an audible gap, and an event for the whole room |
| **Announce a mute's tick 700 ms early** | Chosen for old libraries. That of 3f11dee7 uploads when its backlog reaches 1 s past that tick, which is now exactly the first refused frame. Newer readers add the 700 ms again |

A new client that hears of its mute or removal within a second drops the refused frames without reporting a loss, so a slow downlink is no error (WRONG-53). An old one reports them as lost.
Measured once each on real processes, with the downlink cut for 0.45 s at the mute: the library of 3f11dee7 reported 9 lost frames and the current one none. Both left in 0.1 s, and both takes were complete.

**Songs without a length.** A member who pretends to be offline sends what an offline one sends, so only a limit helps. A limit on the position would also cut songs that the room really played.
The limit is therefore on the time after the stop: `max_overrun_s`, one hour by default. It is a coordinator's setting, at least the 15 minutes for which a mixer waits for a stopped take's frames.
