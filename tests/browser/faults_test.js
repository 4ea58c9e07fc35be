import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../system/cluster.js";
import { BrowserFixture } from "./fixture.js";

const [ALTO_HZ, TENOR_HZ, BASS_HZ] = [750, 1125, 375];

test("two browsers and a native client sing through a seek, a kill, loss and blocked UDP", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const alto = await fixture.joinRoom("alto", { toneHz: ALTO_HZ, sampleRate: 48000 });
  const tenor = await fixture.joinRoom("tenor", { toneHz: TENOR_HZ, sampleRate: 44100 });
  const bass = await fixture.joinNativeSinger("bass", BASS_HZ);
  const tabs = [alto, tenor];
  const waitForSinging = async (transport) => {
    await Promise.all(tabs.map((tab) => tab.waitForTransport(transport)));
    await Promise.all(tabs.map((tab) => tab.waitForSavedFrames()));
    await Promise.all([alto.waitForTones(TENOR_HZ, BASS_HZ), tenor.waitForTones(ALTO_HZ, BASS_HZ)]);
  };

  await alto.evaluate((app) => app.client.play());
  await waitForSinging("webtransport");
  const { take_id: takeId, primary } = await fixture.getRoom();

  await tenor.evaluate((app) => app.client.seek(200_000));
  await waitUntil(() => alto.evaluate((app) => app.client.getBackingPositionMs() >= 200_000));

  await fixture.setPacketLoss({ udp: 5 });
  process.kill(fixture.cluster.findChildPid(primary), "SIGKILL");
  await waitUntil(async () => (await fixture.getRoom()).primary !== primary);
  await waitForSinging("webtransport");

  await fixture.setPacketLoss({ udp: 100 });
  await waitForSinging("websocket");
  await fixture.setPacketLoss({});
  await waitForSinging("webtransport");

  await alto.evaluate((app) => app.client.stop());
  await Promise.all([bass.exit, ...tabs.map((tab) => tab.evaluate((app) => app.leaveRoom()))]);
  const { stemsByName } = await fixture.waitForTake(takeId);
  for (const [name, tab] of Object.entries({ alto, tenor })) {
    const { spool } = await tab.getStatus();
    assert.equal(stemsByName[name].frame_count, spool.savedFrameCount);
    assert.deepEqual([spool.unsavedFrameCount, spool.abandonedFrameCount], [0, 0]);
    assert.equal(new Set(stemsByName[name].ranges.map((range) => range.segment)).size, 2);
  }
  await fixture.cluster.checkExport(takeId, ["alto", "tenor", "bass"]);
});

test("a browser that joins without UDP sings through a killed primary", async (t) => {
  const fixture = await BrowserFixture.start(t);
  await fixture.setPacketLoss({ udp: 100 });
  const alto = await fixture.joinRoom("alto", { toneHz: ALTO_HZ });
  const tenor = await fixture.joinRoom("tenor", { toneHz: TENOR_HZ });
  await alto.evaluate((app) => app.client.play());
  await alto.waitForSavedFrames();
  const { take_id: takeId, primary } = await fixture.getRoom();

  process.kill(fixture.cluster.findChildPid(primary), "SIGKILL");
  await waitUntil(async () => (await fixture.getRoom()).primary !== primary);
  await Promise.all([alto.waitForSavedFrames(), tenor.waitForSavedFrames()]);
  await Promise.all([alto.waitForTones(TENOR_HZ), alto.waitForTransport("websocket")]);

  await alto.evaluate((app) => app.client.stop());
  await Promise.all([alto, tenor].map((tab) => tab.evaluate((app) => app.leaveRoom())));
  await fixture.waitForTake(takeId);
});
