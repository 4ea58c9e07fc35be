# WRONG-90: AAC with several channels was early

**Found by.** A lead of an independent tester; reproduced by a developer, clients.

**Symptom.** FFmpeg's AAC without its name or a stated delay was 68 ms early at 16 kHz and 136 ms at 8 kHz, with 3 to 8 channels or a silent left channel.

**Cause.** The decoder takes a silent first packet for a sign of Apple's longer delay. It examined only the first channel, and knew FFmpeg's own packets of silence only in mono and stereo.

**Fix.** It examines every channel, and recognizes FFmpeg's silence by the packet's first element, whatever follows it.

**Cost.** None.

**Test.** `AacDelayTest.RecognizesFfmpegWithoutItsNameInEveryChannelLayout`.

**Limit.** If the sound begins in the second frame, FFmpeg's silent first packet has another window, and is not recognized. Without the name, such a stream falls under WRONG-42.
