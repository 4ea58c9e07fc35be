# MISS-33: the share page's player stopped, stuck or failed without a reason

## Found by

Independent tester, console and share page.

## Symptom

- A second Solo while the first was loading paused the playback.
- After a Solo while offline, Play did nothing, and the error, which was off screen on a phone, never cleared.
- After a link's expiry or the take's deletion, downloads and seeks failed without a message. A link without `take`
  showed the API's "no such path".
- An erased singer's name, waveform and buttons stayed.

## Cause

The page took its state from the audio element, which is paused while it loads and stays failed after an error. It read
the take only once, and neither an audio element nor a download link reports an HTTP status.

## Fix

`SharePlayer` keeps the position and the request to play across loads and errors. Each solo, seek, download and playback
error reads the take again. A changed take is drawn again, a permanent failure is named in plain words, and any other is
retried after 1 to 16 s or when the browser is online again. The error banner stays in view.

## Cost

One more request for the take's summary per action.

## Test

`tests/system/share_test.js`, in Chromium.

## Still open

The page still streams WAV, without a backing track. Changing that would be a feature.
