import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../system/cluster.js";
import { launchFirefox } from "./browsers.js";
import { BrowserFixture } from "./fixture.js";
import { startPulseLoop } from "./pulse_loop.js";

const [BASS_HZ, BACKING_HZ] = [375, 1500];

test("Firefox sings with a native client, through a sound server's microphone", async (t) => {
  const pulseServer = await startPulseLoop(t, 48000);
  const fixture = await BrowserFixture.start(t, {
    launchBrowser: () => launchFirefox({ pulseServer }),
  });
  const alto = await fixture.joinRoom("alto", {}, await fixture.browser.newContext());
  const bass = await fixture.joinNativeSinger("bass", BASS_HZ);
  await alto.evaluate((app, toneHz) => app.setBackingTone(toneHz, 120), BACKING_HZ);
  await alto.evaluate((app) => app.client.play());
  await Promise.all([
    alto.waitForTones(BASS_HZ, BACKING_HZ),
    alto.waitForTransport("webtransport"),
  ]);
  await waitUntil(async () => (await alto.getStatus()).spool.savedFrameCount >= 200);

  const { takeId } = (await alto.getStatus()).room;
  await alto.evaluate((app) => app.client.stop());
  await Promise.all([bass.exit, alto.evaluate((app) => app.leaveRoom())]);
  const { stemsByName } = await fixture.waitForTake(takeId);
  const { spool } = await alto.getStatus();
  assert.deepEqual(
    [spool.savedFrameCount, spool.storageError],
    [stemsByName.alto.frame_count, null],
  );
  await fixture.cluster.checkExport(takeId, ["alto", "bass"]);
});

test("Firefox receives the mix over WebSocket while its page is blocked", async (t) => {
  const BLOCK_MS = 5000;
  const pulseServer = await startPulseLoop(t, 48000);
  const fixture = await BrowserFixture.start(t, {
    launchBrowser: () => launchFirefox({ pulseServer }),
  });
  await fixture.setPacketLoss({ udp: 100 });
  const alto = await fixture.joinRoom("alto", { toneHz: 750 }, await fixture.browser.newContext());
  await alto.waitForTransport("websocket");
  await alto.evaluate((app) => app.client.play());
  await alto.waitForSavedFrames();
  const getConcealedCount = async () => (await alto.getStatus()).link.concealedFrameCount;
  const initialCount = await getConcealedCount();
  await alto.evaluate((_, durationMs) => {
    for (const end = performance.now() + durationMs; performance.now() < end;);
  }, BLOCK_MS);
  await alto.waitForSavedFrames();
  await alto.waitForSavedFrames();

  // A blocked socket would miss every mix of that time. A loaded machine misses only some.
  const concealedCount = (await getConcealedCount()) - initialCount;
  t.diagnostic(`${concealedCount} mixes were concealed`);
  assert.ok(concealedCount < (0.9 * BLOCK_MS) / 20);
});
