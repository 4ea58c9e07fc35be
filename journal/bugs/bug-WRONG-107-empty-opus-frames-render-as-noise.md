# WRONG-107: Opus packets without audio data rendered as noise

**Found by.** A tester's lead; confirmed by a developer, clients

**Symptom.** After a loud tone, one-byte packets rendered as noise with peaks of -20 dBFS, over 0.5 s after the tone's end (A9).

**Cause.** Such a packet parses as valid, but has no frame (RFC 6716, section 3.2.1). libopus conceals any frame of under two bytes, and its noise
decays only to the background level that it has estimated.

**Fix.** A packet whose frames all have under two bytes is decoded as the silence packet. Treating it as missing was rejected:
another pass would fill the pauses of a chosen one. The frames routes and Ogg stems keep the original.
The first version replaced it in Ogg stems too, and an independent review found that this broke A10.

**Cost.** The pauses of a client with DTX have no comfort noise, except in an Ogg stem, where the player decides. A packet that mixes empty and coded frames is decoded as before.

**Tests.** `ExportTest.PacketsWithoutAudioDataAreSilent`.
