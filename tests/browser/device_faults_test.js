import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../system/cluster.js";
import { BrowserFixture, joinOnRoomPage } from "./fixture.js";

const listDeviceErrors = (tab) => tab.evaluate((app) => app.listErrorCodes("deviceError"));
const countFrames = (ranges) => ranges.reduce((sum, range) => sum + range.frame_count, 0);

async function startSong(tab) {
  await tab.evaluate((app) => app.setBackingNoise(120).then(() => app.client.play()));
  await tab.waitForSavedFrames();
  return (await tab.getStatus()).room.takeId;
}

test("a lost microphone is reported, recorded as missing, and reopened", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const profile = await fixture.createProfile();
  const tab = await fixture.joinRoom("alto", {}, profile);
  const takeId = await startSong(tab);
  await profile.clearPermissions();
  await waitUntil(async () => (await listDeviceErrors(tab)).includes("data_loss"));
  assert.ok((await listDeviceErrors(tab)).includes("unavailable"));
  assert.match((await tab.getStatus()).microphoneError, /has ended/);

  await profile.grantPermissions(["microphone"]);
  await waitUntil(async () => (await tab.getStatus()).microphoneError === null);
  // The fake device beeps.
  await waitUntil(() => tab.evaluate((app) => app.client.getLevels().get("alto") > -60));
  await tab.evaluate((app) => app.client.stop());
  assert.equal(await tab.evaluate((app) => app.getErrorCode(app.client.leave())), "data_loss");
  const take = await fixture.waitForTake(takeId);
  assert.equal(take.is_complete, false);
  assert.ok(take.description.participants[0].declarations[0].missed_frame_count >= 50);
  assert.ok(countFrames(take.stemsByName.alto.holes) >= 40);
});

test("an unmute while the AudioContext is suspended makes the outage count", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const tab = await fixture.joinRoom("alto", { toneHz: 750 });
  const takeId = await startSong(tab);
  await tab.evaluate((app) => app.client.setMuted(true));
  const getPositionMs = () => tab.evaluate((app) => app.client.getBackingPositionMs());
  const mutePositionMs = await waitUntil(getPositionMs);
  await waitUntil(async () => (await getPositionMs()) > mutePositionMs + 100);
  await tab.evaluate((app) => app.client.audioContext.suspend());
  await tab.evaluate((app) => app.client.setMuted(false));
  await waitUntil(async () => (await listDeviceErrors(tab)).includes("data_loss"));
  await tab.evaluate((app) => app.client.stop());
  assert.equal((await fixture.waitForTake(takeId)).is_complete, false);
});

test("the room page warns of a lost microphone until it is allowed again", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const { links } = await fixture.cluster.queryJson("room", "invite", fixture.roomId);
  const profile = await fixture.createProfile();
  profile.setDefaultTimeout(60_000);
  const page = await profile.newPage();
  await joinOnRoomPage(page, links[0].url, "Ana");
  await page.locator("#stage").waitFor();
  await profile.clearPermissions();
  const warning = page.getByText("Your microphone has stopped");
  await warning.waitFor();
  await page.getByRole("button", { name: "Turn the microphone back on" }).waitFor();
  await profile.grantPermissions(["microphone"]);
  await warning.waitFor({ state: "hidden" });
});

test("a step of the wall clock leaves no hole", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const tab = await fixture.joinRoom("alto", { toneHz: 750 });
  const takeId = await startSong(tab);
  // Only the audio thread sees this step, as in the moment after a real one.
  await tab.evaluate((app) =>
    app.runInAudioThread("const { now } = Date; Date.now = () => now() + 8000;"),
  );
  await tab.waitForSavedFrames();
  await tab.evaluate((app) => app.client.stop());
  const { stemsByName } = await fixture.waitForTake(takeId);
  assert.deepEqual(
    stemsByName.alto.holes.filter((hole) => hole.frame_count >= 100),
    [],
  );
});

test("the status follows a change of the device, a suspension and a close", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const tab = await fixture.joinRoom("alto", { loopDelayMs: 100 });
  const getTiming = async () => (await tab.getStatus()).timing;
  const getPositionMs = () => tab.evaluate((app) => app.client.getBackingPositionMs());
  await startSong(tab);
  await waitUntil(async () => (await getTiming()).isVerified);
  await tab.evaluate((app) => app.client.audioContext.suspend());
  await waitUntil(async () => !(await getTiming()).isVerified && (await getPositionMs()) === null);

  await tab.evaluate((app) => app.client.audioContext.resume());
  await waitUntil(async () => (await getTiming()).isVerified);
  await tab.evaluate((app) => {
    app.loop.disconnect();
    app.client.audioContext.dispatchEvent(new Event("sinkchange"));
  });
  await tab.waitForSavedFrames();
  const { reason } = await waitUntil(async () => {
    const timing = await getTiming();
    return !timing.isVerified && timing;
  });
  // A loaded machine adds underruns.
  assert.ok(["device_changed", "underrun"].includes(reason), reason);

  await tab.evaluate((app) => app.client.close());
  assert.equal(await getPositionMs(), null);
  assert.equal((await tab.getStatus()).link.isConnected, false);
});
