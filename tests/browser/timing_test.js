import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../system/cluster.js";
import { measureBeat } from "./beat.js";
import { BrowserFixture } from "./fixture.js";

const LOOP_DELAY_MS = 180;

/** A cycle in the graph adds up to one block of 128 samples, and converting the rate 0.7 ms. */
const isLoopDelay = (roundTripMs, delayMs) => Math.abs(roundTripMs - delayMs - 2) < 2.5;

/** Waits until the tab has verified its timing, with a loop of `delayMs`, for 500 ms of the song. */
async function waitForVerifiedTiming(tab, delayMs) {
  let startMs = null;
  await waitUntil(async () => {
    const [{ timing }, positionMs] = await tab.evaluate(({ client }) => [
      client.getStatus(),
      client.getBackingPositionMs(),
    ]);
    const isVerified = timing.isVerified && isLoopDelay(timing.roundTripMs, delayMs);
    startMs = isVerified ? (startMs ?? positionMs) : null;
    return startMs !== null && positionMs > Math.max(startMs, 1500) + 500;
  });
}

// The loop is inside the audio graph, so the machine's load does not change its delay, and the
// browser reports nothing when the test does.
for (const sampleRate of [48000, 44100]) {
  test(`at ${sampleRate} Hz, a voice is realigned, and verified only on the beat`, async (t) => {
    const fixture = await BrowserFixture.start(t);
    const tab = await fixture.joinRoom("alto", { loopDelayMs: LOOP_DELAY_MS, sampleRate });
    const setLoopDelay = (delayMs) =>
      tab.evaluate((app, delayMs) => (app.loop.delayTime.value = delayMs / 1000), delayMs);
    assert.equal((await tab.getStatus()).timing.reason, "not_calibrated");
    const { roundTripMs } = await tab.evaluate((app) => app.client.calibrate());
    assert.ok(isLoopDelay(roundTripMs, LOOP_DELAY_MS), `measured ${roundTripMs} ms`);

    await tab.evaluate((app) => app.setBackingNoise(120).then(() => app.client.play()));
    await waitForVerifiedTiming(tab, LOOP_DELAY_MS);
    const calibrate = (app) => app.getErrorCode(app.client.calibrate());
    assert.equal(await tab.evaluate(calibrate), "conflict");
    await setLoopDelay(LOOP_DELAY_MS + 30);
    await waitForVerifiedTiming(tab, LOOP_DELAY_MS + 30);
    // The take ends before this shift can be measured.
    await setLoopDelay(LOOP_DELAY_MS + 50);
    const { takeId } = (await tab.getStatus()).room;
    await tab.evaluate((app) => app.client.stop());

    const frames = await measureBeat(fixture, takeId, "alto");
    const verifiedFrames = frames.filter(({ isVerified }) => isVerified);
    assert.deepEqual(
      verifiedFrames.filter(({ offsetMs }) => Math.abs(offsetMs) >= 2),
      [],
    );
    const shiftMs = frames.find(({ offsetMs }) => Math.abs(offsetMs - 30) < 2).positionMs;
    assert.ok(verifiedFrames[0].positionMs < shiftMs && verifiedFrames.at(-1).positionMs > shiftMs);

    // In the silence after the take, only the hint can tell of a stall.
    await waitUntil(async () => !(await tab.getStatus()).timing.isVerified);
    await tab.evaluate((app) => app.stallAudioThread(150));
    await waitUntil(async () => (await tab.getStatus()).timing.reason === "underrun");
  });
}

test("a calibration that follows a pause at once keeps the end of the voice", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const tab = await fixture.joinRoom("alto", { toneHz: 750 });
  await tab.evaluate((app) => (app.client.setTimingOffset(400), app.client.play()));
  await tab.waitForSavedFrames();
  const { takeId } = (await tab.getStatus()).room;
  await tab.evaluate(async ({ client, getErrorCode }) => {
    await client.pause();
    await getErrorCode(client.calibrate());
    await client.stop();
  });
  const { ranges } = (await fixture.waitForTake(takeId)).stemsByName.alto;
  const indices = ranges.flatMap((range) =>
    Array.from({ length: range.frame_count }, (_, offset) => range.first_frame_index + offset),
  );
  const samples = await fixture.readStem(takeId, "alto");
  const hasTone = (index) => Math.max(...samples.subarray(960 * index, 960 * (index + 1))) > 2000;
  assert.ok(indices.slice(-15).some(hasTone));
});

test("without a loop, the status and the take say from where the timing is unverified", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const tab = await fixture.joinRoom("headphones", { toneHz: 750 });
  await fixture.joinNativeSinger("native", 375);
  assert.equal(await tab.evaluate((app) => app.getErrorCode(app.client.calibrate())), "not_found");
  await tab.evaluate((app) => app.setBackingNoise(120).then(() => app.client.play()));
  await tab.waitForSavedFrames();
  const { timing, leak, room } = await tab.getStatus();
  assert.deepEqual([timing.isVerified, timing.reason], [false, "not_calibrated"]);
  assert.deepEqual(leak, { isDetected: false, gainDb: null, voiceGainDb: 0 });

  await tab.evaluate((app) => app.client.setTimingOffset(25));
  const corrected = await waitUntil(async () => {
    const status = await tab.getStatus();
    return Math.abs(status.timing.roundTripMs - timing.roundTripMs - 25) < 0.01 && status.timing;
  });
  assert.deepEqual([corrected.reason, corrected.offsetMs], ["set_by_app", 25]);
  await tab.evaluate((app) => app.client.stop());

  const { headphones, native } = (await fixture.waitForTake(room.takeId)).stemsByName;
  assert.equal(native.unverified_timing_from, undefined);
  assert.deepEqual(headphones.unverified_timing_ranges, headphones.ranges);
  assert.equal(headphones.unverified_timing_from.frame_index, timing.unverifiedFromMs / 20);
  const { stdout } = await fixture.cluster.runCommand("take", "show", room.takeId);
  assert.equal(stdout.match(/may be off the beat/g).length, 1);
});
