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
