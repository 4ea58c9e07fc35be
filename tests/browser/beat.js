// Measures where a saved stem has the backing track that its microphone heard.
import { synthesizeNoiseTrack } from "./noise_track.js";

const FRAME_SAMPLES = 960;
/** Only every fourth sample and offset is compared. */
const STEP = 4;

/** Returns null if the frame matches nowhere, as when a stall has left it silent. */
function measureOffsetMs(stem, track, start, [minMs, maxMs]) {
  let best = { correlation: 0.6, offsetMs: null };
  for (let offset = 48 * minMs; offset <= 48 * maxMs; offset += STEP) {
    if (offset > start) break;
    let [product, stemEnergy, trackEnergy] = [0, 0, 0];
    for (let i = start; i < start + FRAME_SAMPLES; i += STEP) {
      product += stem[i] * track[i - offset];
      stemEnergy += stem[i] ** 2;
      trackEnergy += track[i - offset] ** 2;
    }
    const correlation = product / Math.sqrt(stemEnergy * trackEnergy);
    if (correlation > best.correlation) best = { correlation, offsetMs: offset / 48 };
  }
  return best.offsetMs;
}

/** Returns, by frame index, how many ms late `samples` has the noise track, or null. */
export function measureOffsetsMs(samples, rangeMs) {
  const track = synthesizeNoiseTrack(Math.ceil(samples.length / 48000) + 1);
  return Array.from({ length: samples.length / FRAME_SAMPLES }, (_, index) =>
    measureOffsetMs(samples, track, index * FRAME_SAMPLES, rangeMs),
  );
}

/**
 * Returns `{ positionMs, offsetMs, isVerified }` for each saved frame of the member `name`, in a
 * take without a seek. A positive offset is late.
 */
export async function measureBeat(fixture, takeId, name) {
  const { stemsByName } = await fixture.waitForTake(takeId);
  const offsetsMs = measureOffsetsMs(await fixture.readStem(takeId, name), [-200, 200]);
  const listIndices = (ranges) =>
    ranges.flatMap((range) =>
      Array.from({ length: range.frame_count }, (_, index) => range.first_frame_index + index),
    );
  const unverifiedIndices = new Set(listIndices(stemsByName[name].unverified_timing_ranges));
  return listIndices(stemsByName[name].ranges)
    .map((index) => ({
      positionMs: 20 * index,
      offsetMs: offsetsMs[index] ?? null,
      isVerified: !unverifiedIndices.has(index),
    }))
    .filter(({ offsetMs }) => offsetMs !== null);
}
