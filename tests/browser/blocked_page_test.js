import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../system/cluster.js";
import { BrowserFixture } from "./fixture.js";

const [VOICE_HZ, BLOCK_MS, BLOCK_COUNT] = [750, 200, 12];
const WINDOW_SAMPLES = 240;

/** Whether the tone, whose amplitude is 8,192, is in every 5 ms between two song positions. */
function isToneContinuous(samples, [startMs, endMs]) {
  for (let index = Math.round(48 * startMs); index < 48 * endMs; index += WINDOW_SAMPLES) {
    if (Math.max(...samples.subarray(index, index + WINDOW_SAMPLES)) < 6000) return false;
  }
  return true;
}

test("the take has the audio of the time in which the page was blocked", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const tab = await fixture.joinRoom("alto", { toneHz: VOICE_HZ });
  const waitForPosition = (positionMs) =>
    waitUntil(() => tab.evaluate((app, ms) => app.client.getBackingPositionMs() > ms, positionMs));
  const blockPage = ({ client }, durationMs) => {
    const startMs = client.getBackingPositionMs();
    for (const end = performance.now() + durationMs; performance.now() < end;);
    return [startMs, startMs + durationMs + 100];
  };
  await tab.evaluate((app) => app.client.play());
  await waitForPosition(1000);
  const periods = [];
  while (periods.length < BLOCK_COUNT) {
    periods.push(await tab.evaluate(blockPage, BLOCK_MS));
    await waitForPosition(periods.at(-1)[1] + 100);
  }
  const { takeId } = (await tab.getStatus()).room;
  await tab.evaluate((app) => app.client.stop());
  const samples = await fixture.readStem(takeId, "alto");

  // A blocked audio path would damage every period. A loaded machine's underruns damage only some.
  const intactCount = periods.filter((period) => isToneContinuous(samples, period)).length;
  t.diagnostic(`${intactCount} of ${BLOCK_COUNT} periods are intact`);
  assert.ok(intactCount >= BLOCK_COUNT / 3);
});
