import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../system/cluster.js";
import { BrowserFixture } from "./fixture.js";

test("two members with speakers are told of their leak, and the room does not howl", async (t) => {
  const fixture = await BrowserFixture.start(t);
  // Sound gains 12 dB in each pass through both.
  const alto = await fixture.joinRoom("alto", { loopDelayMs: 70, loopGain: 2 });
  const tenor = await fixture.joinRoom("tenor", { loopDelayMs: 110, loopGain: 2 });
  await alto.evaluate((app) => app.setBackingNoise(3).then(() => app.client.play()));

  const isReported = ({ client, events }) => {
    const { gainDb, voiceGainDb } = client.getStatus().leak;
    const hasEvent = events.some(({ name, value }) => name === "leak" && value.isDetected);
    return hasEvent && Math.abs(gainDb - 6) < 3 && voiceGainDb < -9;
  };
  await Promise.all([alto, tenor].map((tab) => waitUntil(() => tab.evaluate(isReported))));
  const isQuiet = ({ client }) =>
    client.getBackingPositionMs() > 3000 &&
    [...client.getLevels().values()].every((levelDb) => levelDb < -50);
  await waitUntil(() => alto.evaluate(isQuiet));
  // A stall is quiet too, but the last second of each stem shows what the microphones heard.
  await Promise.all([alto.waitForSavedFrames(), tenor.waitForSavedFrames()]);
  const { takeId } = (await alto.getStatus()).room;
  await alto.evaluate((app) => app.client.stop());
  for (const name of ["alto", "tenor"]) {
    const lastSecond = (await fixture.readStem(takeId, name)).subarray(-48000);
    assert.ok(lastSecond.every((sample) => Math.abs(sample) < 1000));
  }
});
