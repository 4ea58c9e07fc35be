# MISS-28: the libopus engine's concealment never faded

## Found by

Independent tester, mixer.

## Symptom

When a singer's app was killed during a long note, the room kept hearing noise. Script:
`tests/repro/mixer/libopus_concealment_never_fades.py`.

## Cause

libopus's concealment decays to its estimate of the background noise, which rises during a long note. The existing test
lost its stream after 0.2 s, before that.

## Fix

The engine fades a concealed voice out from 100 to 400 ms, and then resets its decoder. The voice fades in over one
frame when it returns.

## Cost

None. The default engine and the client already faded.

## Test

`MixEngineTest.ConcealmentOfALongNoteIsSilentWithinHalfASecond`.
