import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";

import { LatencyTracker } from "../../browser/src/latency_tracker.js";
import { waitUntil } from "../system/cluster.js";
import { BrowserFixture } from "./fixture.js";

const LOOP_DELAY_MS = 180;

test("only a calibration without a disturbance verifies the timing", () => {
  const tracker = new LatencyTracker();
  const getReason = () => tracker.getTiming().reason;
  tracker.setReportedLatency({ inputMs: 10, outputMs: 40 });
  tracker.recordDisturbance("underrun");
  assert.deepEqual(tracker.getTiming(), {
    isVerified: false,
    reason: "not_calibrated",
    roundTripMs: 50,
  });

  tracker.beginCalibration();
  tracker.finishCalibration(30);
  assert.deepEqual(tracker.getTiming(), { isVerified: true, reason: null, roundTripMs: 30 });
  assert.deepEqual(tracker.getLatency(), { inputMs: 0, outputMs: 30 });
  tracker.recordDisturbance("underrun");
  assert.equal(getReason(), "underrun");

  tracker.beginCalibration();
  tracker.recordDisturbance("device_changed");
  tracker.finishCalibration(900);
  assert.equal(getReason(), "device_changed");
  assert.deepEqual(tracker.getLatency(), { inputMs: 500, outputMs: 400 });

  tracker.beginCalibration();
  tracker.finishCalibration(80);
  tracker.setRoundTrip(80);
  assert.equal(getReason(), "set_by_app");
});

/** Returns, for each second of the stem that has a click, its distance from the beat in ms. */
function measureClickOffsetsMs(wavPath) {
  const samples = new Int16Array(fs.readFileSync(wavPath).buffer, 44);
  const offsetsMs = [];
  for (let start = 24000; start + 48000 <= samples.length; start += 48000) {
    const index = samples.subarray(start, start + 48000).findIndex((sample) => sample > 8000);
    if (index >= 0) offsetsMs.push((index - 24000) / 48);
  }
  return offsetsMs;
}

// The loop is inside the audio graph, so the machine's load does not change its delay.
for (const sampleRate of [48000, 44100]) {
  test(`a calibrated voice at ${sampleRate} Hz is saved on the beat`, async (t) => {
    const fixture = await BrowserFixture.start(t);
    const tab = await fixture.joinRoom("alto", { loopDelayMs: LOOP_DELAY_MS, sampleRate });
    assert.equal((await tab.getStatus()).timing.reason, "not_calibrated");
    const { roundTripMs } = await tab.evaluate((app) => app.client.calibrate());
    // A cycle in the graph adds up to one block of 128 samples.
    assert.ok(Math.abs(roundTripMs - LOOP_DELAY_MS - 1.5) < 2, `measured ${roundTripMs} ms`);

    await tab.evaluate(async ({ client }) => {
      const track = new AudioBuffer({ sampleRate: 48000, length: 120 * 48000 });
      for (let second = 1; second < 120; second++) {
        track.getChannelData(0).fill(0.5, 48000 * second, 48000 * second + 96);
      }
      await client.setBacking(track);
      await client.play();
    });
    await waitUntil(() => tab.evaluate((app) => app.client.getBackingPositionMs() > 10_000));
    const calibrate = (app) => app.getErrorCode(app.client.calibrate());
    assert.equal(await tab.evaluate(calibrate), "conflict");
    const { takeId } = (await tab.getStatus()).room;
    await tab.evaluate((app) => app.client.stop());
    await fixture.waitForTake(takeId);
    await fixture.cluster.checkExport(takeId, ["alto"]);
    const offsetsMs = measureClickOffsetsMs(`${fixture.cluster.directory}/${takeId}/alto.wav`);
    const medianMs = offsetsMs.sort((a, b) => a - b)[offsetsMs.length >> 1];
    assert.ok(Math.abs(medianMs) < 2, `the clicks are off by ${offsetsMs} ms`);
  });
}

test("the status and the take say that the timing is unverified", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const headphones = await fixture.joinRoom("headphones", { toneHz: 750 });
  const speaker = await fixture.joinRoom("speaker", { loopDelayMs: LOOP_DELAY_MS });
  await fixture.joinNativeSinger("native", 375);
  await headphones.evaluate((app) => app.client.setMuted(true));
  const calibrate = (app) => app.getErrorCode(app.client.calibrate());
  assert.deepEqual(await Promise.all([headphones, speaker].map((tab) => tab.evaluate(calibrate))), [
    "not_found",
    "success",
  ]);
  await headphones.evaluate((app) => app.client.setMuted(false));
  await speaker.evaluate((app) => app.client.play());
  await waitUntil(() => speaker.evaluate((app) => app.client.getBackingPositionMs() > 5000));
  const { timing, room } = await speaker.getStatus();

  // This processor stalls the audio thread once.
  await speaker.evaluate(async ({ client: { audioContext } }) => {
    const source = `registerProcessor("stall", class extends AudioWorkletProcessor {
      process() { for (const end = Date.now() + 150; Date.now() < end; ); return false; } });`;
    const url = URL.createObjectURL(new Blob([source], { type: "text/javascript" }));
    await audioContext.audioWorklet.addModule(url);
    new AudioWorkletNode(audioContext, "stall").connect(audioContext.destination);
  });
  await waitUntil(async () => (await speaker.getStatus()).timing.reason === "underrun");
  await speaker.waitForSavedFrames();
  assert.equal((await headphones.getStatus()).timing.reason, "not_calibrated");
  await speaker.evaluate((app) => app.client.stop());

  const { stemsByName } = await fixture.waitForTake(room.takeId);
  const getFirstIndex = (name) => stemsByName[name].unverified_timing_from?.frame_index;
  assert.equal(getFirstIndex("native"), undefined);
  assert.equal(getFirstIndex("headphones"), stemsByName.headphones.ranges[0].first_frame_index);
  // On a loaded machine, the speaker's tab has had an underrun of its own before the stall.
  assert.ok(getFirstIndex("speaker") >= (timing.isVerified ? 100 : 0));
  const { stdout } = await fixture.cluster.runCommand("take", "show", room.takeId);
  assert.equal(stdout.match(/may be off the beat/g).length, 2);
});
