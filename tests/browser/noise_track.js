// A backing track in which every position can be found, for the page and for the tests.

/** Returns the same low-pass noise on each call, at 48 kHz and about -21 dBFS. */
export function synthesizeNoiseTrack(durationSeconds) {
  let state = 1;
  let sample = 0;
  return Float32Array.from({ length: durationSeconds * 48000 }, () => {
    state = (state * 48271) % 2147483647;
    return (sample += (1.2 * (state / 2147483647 - 0.5) - sample) / 8);
  });
}
