import assert from "node:assert/strict";
import { test } from "node:test";

import { BrowserFixture } from "./fixture.js";

const [ALTO_HZ, BASS_HZ] = [750, 375];

test("a browser sings through aborts of the primary's relays, beside a native client", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const { cluster } = fixture;
  const alto = await fixture.joinRoom("alto", { toneHz: ALTO_HZ });
  const bass = await fixture.joinNativeSinger("bass", BASS_HZ);
  const waitForSinging = async (transport) => {
    await alto.waitForSavedFrames();
    await Promise.all([alto.waitForTransport(transport), alto.waitForTones(BASS_HZ)]);
  };
  await alto.evaluate((app) => app.client.play());
  await waitForSinging("webtransport");
  const { take_id: takeId, primary } = await fixture.getRoom();
  const mixerPid = cluster.findChildPid(primary);

  await cluster.replaceRelay(primary, "WebTransport", "SIGABRT");
  await waitForSinging("webtransport");
  await fixture.setPacketLoss({ udp: 100 });
  await waitForSinging("websocket");
  await cluster.replaceRelay(primary, "WebSocket", "SIGABRT");
  await waitForSinging("websocket");

  assert.equal(cluster.findChildPid(primary), mixerPid);
  await alto.evaluate((app) => app.client.stop());
  await Promise.all([bass.exit, alto.evaluate((app) => app.leaveRoom())]);
  await fixture.waitForTake(takeId);
  await cluster.checkExport(takeId, ["alto", "bass"]);
});
