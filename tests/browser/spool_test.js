import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../system/cluster.js";
import { BrowserFixture, joinOnRoomPage } from "./fixture.js";

const TONE_HZ = 750;

/** Returns a tab that sings in a take, cut off from the mixers, with 2 s of unsaved frames. */
async function singWithoutMixers(fixture, profile) {
  const tab = await fixture.joinRoom("alto", { toneHz: TONE_HZ }, profile);
  await tab.evaluate((app) => app.client.play());
  await tab.waitForSavedFrames();
  await fixture.setPacketLoss({ udp: 100, tcp: 100 });
  const { room, spool } = await waitUntil(async () => {
    const status = await tab.getStatus();
    return status.spool.unsavedFrameCount >= 100 && status;
  });
  assert.equal(spool.storageError, null);
  return { tab, takeId: room.takeId, spool };
}

function listSpoolFiles(tab) {
  return tab.evaluate(async () => {
    const listFiles = async (handle) =>
      handle.kind === "file"
        ? [handle.name]
        : (await Promise.all((await Array.fromAsync(handle.values())).map(listFiles))).flat();
    return listFiles(await navigator.storage.getDirectory());
  });
}

/** Runs in a page, and keeps the newest status of any of its spools in `window.spool`. */
function exposeSpoolStatus() {
  window.Worker = class extends Worker {
    constructor(url, options) {
      super(url, options);
      this.addEventListener("message", ({ data }) => (window.spool = data.spool ?? window.spool));
    }
  };
}

test("a tab that is closed in mid-song and opened again gives a complete take", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const profile = await fixture.createProfile();
  const { tab, takeId, spool } = await singWithoutMixers(fixture, profile);
  await tab.page.close();
  await fixture.setPacketLoss({});

  const reopened = await fixture.joinRoom("alto", { toneHz: TONE_HZ }, profile);
  await waitUntil(() => reopened.evaluate((app) => app.client.getBackingPositionMs() !== null));
  await reopened.waitForSavedFrames();
  await reopened.evaluate((app) => app.client.stop().then(() => app.leaveRoom()));
  const { coordinators } = fixture;
  await reopened.evaluate((app, options) => app.uploadSpool(options), { coordinators });

  const take = await fixture.waitForTake(takeId);
  assert.equal(take.description.participants[0].declarations.length, 2);
  assert.ok(take.stemsByName.alto.frame_count >= spool.savedFrameCount + spool.unsavedFrameCount);
  await fixture.cluster.checkExport(takeId, ["alto"]);
});

test("a crashed tab's frames are uploaded at the next visit, and the take says that its end is unknown", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const profile = await fixture.createProfile();
  const { coordinators } = fixture;
  const { tab, takeId, spool } = await singWithoutMixers(fixture, profile);

  // Another tab leaves the files of a running one alone.
  const visitor = await fixture.openTab(profile);
  const status = await visitor.evaluate((app, options) => app.uploadSpool(options), {
    coordinators,
  });
  assert.equal(status.savedFrameCount, 0);
  await visitor.page.close();

  const devTools = await profile.newCDPSession(tab.page);
  devTools.send("Page.crash").catch(() => {});
  await tab.page.waitForEvent("crash");
  await fixture.cluster.runCommand("room", "stop", fixture.roomId);

  const nextVisit = await fixture.openTab(profile);
  const uploadSpool = (app, options) => app.getErrorCode(app.uploadSpool(options));
  assert.equal(await nextVisit.evaluate(uploadSpool, { coordinators }), "unknown_outcome");
  const capturedCount = spool.savedFrameCount + spool.unsavedFrameCount;
  const take = await fixture.waitForTake(
    takeId,
    ({ stems }) => stems[0].frame_count >= capturedCount,
  );
  assert.equal(take.is_complete, false);
  const { alto } = take.stemsByName;
  assert.ok(alto.undeclared_from);
  assert.deepEqual(alto.unverified_timing_ranges, alto.ranges);
});

test("an orderly leave empties the spool", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const tab = await fixture.joinRoom("alto", { toneHz: TONE_HZ });
  await tab.evaluate((app) => app.client.play());
  await tab.waitForSavedFrames();
  assert.notDeepEqual(await listSpoolFiles(tab), []);
  await tab.evaluate((app) => app.leaveRoom());
  assert.deepEqual(await listSpoolFiles(tab), []);
});

test("the room page uploads what a reload left, however long uploads fail", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const { cluster, roomId } = fixture;
  const { links } = await cluster.queryJson("room", "invite", roomId);
  const profile = await fixture.createProfile();
  profile.setDefaultTimeout(60_000);
  const page = await profile.newPage();
  await page.addInitScript(exposeSpoolStatus);
  await joinOnRoomPage(page, links[0].url, "Ana");
  await waitUntil(async () => (await fixture.getRoom()).members[0]?.is_connected);

  let canUpload = false;
  await profile.route("**/v1/member/uploads", (route) =>
    canUpload ? route.continue() : route.abort(),
  );
  await cluster.runCommand("room", "play", roomId);
  await waitUntil(() => page.evaluate(() => window.spool.savedFrameCount > 0));
  await fixture.setPacketLoss({ udp: 100, tcp: 100 });
  const { take_id: takeId } = await fixture.getRoom();
  await waitUntil(() => page.evaluate(() => window.spool.unsavedFrameCount >= 50));
  const capturedCount = await page.evaluate(
    () => window.spool.savedFrameCount + window.spool.unsavedFrameCount,
  );
  await page.reload();
  await page.waitForEvent("requestfailed");
  await cluster.runCommand("room", "stop", roomId);

  // The upload reads the page's clock at each status, and finds that an hour has passed.
  await page.evaluate(() => {
    const laterMs = performance.now() + 3_600_000;
    return new Promise((resolve) => {
      performance.now = () => {
        resolve();
        return laterMs;
      };
    });
  });
  canUpload = true;
  await fixture.waitForTake(takeId, ({ stems }) => stems[0].frame_count >= capturedCount);
});
