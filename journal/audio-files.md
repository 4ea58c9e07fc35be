# Reading audio files

## Problem

libsndfile believes the length that it estimates for an MP3 without a Xing header, so 1.9 s of a 12 s file were used,
without an error. It cannot read M4A or WebM, which phones and browsers save. `cuckoo sing` also kept its whole input
in memory.

## Where libavformat runs

| Option | Cost | |
|---|---|---|
| Linked into `cuckoo` | An empty program grows from 3 to 135 shared libraries, from 1.1 to 27.5 MB resident, and takes 51 ms of CPU to start (measured). Every mixer, store and command would pay that; 26 MB is the budget of 175 singers | Rejected |
| `dlopen` on first use | Free for mixers, but an uploaded file is parsed inside a coordinator, with no bound on memory | Not built |
| A child process, `cuckoo-decode` | Those 51 ms per file, and a second program to install | Chosen |

The child reads a descriptor through its own I/O callbacks, so no protocol is enabled, and its list of containers has no
playlist. `cuckoo --version` takes 20.8 MB, against 20.7 MB before (measured).

`sing` decodes into an unnamed file and reads it through a window. Loading a 40-minute MP3 took 545 MB and 30 s, and now
takes 36 MB and 4.7 s (measured, one run each on a busy machine). Mapping the file was rejected, as its pages would count
as resident.

## What libavformat does not report

The first guess was that a damaged file gives a read error. With FFmpeg 5.1:

| File | Result | Detected by |
|---|---|---|
| Truncated FLAC, MP3, AIFF, M4A | Ends early | The stated duration |
| Truncated WebM, CAF | Ends early, and the stream has no duration | The container's duration; the frame count |
| Truncated WAV | Like a streamed file | The RIFF size |
| Truncated Ogg | The duration comes from the last whole page | A partial last page |
| Tags after an MP3's last frame | A decoding error in an intact file | An error counts only if audio follows it |

MP3 without a header, ADTS and fragmented MP4 do not state the encoder's delay. We remove LAME's 1,105 samples and AAC's
minimum of 1,024, or Apple's 2,112 in CAF. That is exact for FFmpeg's encoders; no file from an Apple encoder was tried.

Of 75 files from the test data of CPython and SciPy, a sound theme and a voice recording, none was read at another length
than `ffmpeg` gives. 25 were refused: 3 truncated on purpose, 2 big-endian WAVs with extensible headers, 3 with 36 to 53
bits per sample, and 17 header samples of a few frames, which are shorter than the resampler's filter.

## A matrix of codecs and containers

An ADPCM WAV file decoded to almost twice its length, so every encoder of FFmpeg 5.1 was tried in every accepted container:
718 files of 4 s of noise. The decoder of 3f11dee7 accepted these with a wrong result.

| Files | Error | Cause and rule |
|---|---|---|
| ADPCM and WMA in WAV, FLAC in ASF | 0.6 to 3.4 s too long | Silence was inserted for timestamps that libavformat had only estimated, or for a packet's later frames, which have none. Only Matroska, MP4, Ogg and WMA in ASF can have gaps |
| MP2, AC-3, DTS, Speex, G.722, Opus in CAF | 1 to 64 ms late | Only MP3, AAC and WMA had a known delay. A codec is now in a table, has no delay by its kind, or gets a warning |
| Chained Ogg | Slips at each link | libavformat decodes a chain as one stream. Each link is now a file |
| Vorbis of one page | 128 samples short | Found by the test of chains. The decoder trims by the last granule position itself |

Five kinds of file are still off, because FFmpeg's muxer states a wrong delay, rate or sample format. They equal FFmpeg's own decoding.
No APE encoder was available; APE has the same cause as ADPCM, and was not run.

For an inverted channel, a refusal would need a second pass and would reject a usable recording, and a warning would leave the stem
silent. So the polarity follows a running correlation (time constant 0.5 s), which also handles a file that is only partly inverted.

Three cases have identical bytes with two meanings (WRONG-42, 79, 89). No threshold is right for both, so the decoder reports its
choice, and the user can give an offset.

An independent review of those fixes found three more faults, each with exit status 0:

| File | Fault | Cause and fix |
|---|---|---|
| Vorbis cut by `ffmpeg -ss 1 -c copy` | It began 1 s before the cut, and lacked its last second | The new trim ignored a negative first granule position. Those samples are now skipped |
| Ogg with a bad checksum | 1 s early if it was the first audio page; any page under 150 ms was dropped | libavformat skips such a page, and only long gaps were noticed. Every page is now checked |
| A loud inverted passage, then a quiet normal one | The second was silent for 1.9 s | The running sums remembered the first. A block that correlates positively is never inverted |
