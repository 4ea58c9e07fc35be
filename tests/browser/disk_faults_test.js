import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";

import { waitUntil } from "../system/cluster.js";
import { BrowserFixture } from "./fixture.js";

const RELEASED_SPOOL_DIRECTORY = "tests/client/fixtures/spools-0.2.0/browser";

/** Runs `source` in each later spool Worker of the app. Returns a function that undoes this. */
function patchSpoolWorker(fixture, source) {
  const path = `${fixture.projectDirectory}/node_modules/cuckoo-stage-client/src/spool_worker.js`;
  const original = fs.readFileSync(path, "utf8");
  fs.writeFileSync(path, original + source);
  return () => fs.writeFileSync(path, original);
}

function uploadSpool(tab, { coordinators }) {
  return tab.evaluate((app, options) => app.uploadSpool(options), {
    coordinators,
    timeoutMs: 120_000,
  });
}

/** Runs in a page. */
async function writeFiles(_app, bytesByPath) {
  for (const [path, bytes] of Object.entries(bytesByPath)) {
    const names = path.split("/");
    let handle = await navigator.storage.getDirectory();
    for (const name of names.slice(0, -1)) {
      handle = await handle.getDirectoryHandle(name, { create: true });
    }
    const file = await handle.getFileHandle(names.at(-1), { create: true });
    await new Blob([new Uint8Array(bytes)]).stream().pipeTo(await file.createWritable());
  }
}

test("close() on a slow disk loses no frame, and the next upload waits for it", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const undoPatch = patchSpoolWorker(
    fixture,
    `FileSystemSyncAccessHandle.prototype.flush = () =>
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2500);`,
  );
  const profile = await fixture.createProfile();
  const tab = await fixture.joinRoom("alto", { toneHz: 750 }, profile);
  undoPatch();
  const nextVisit = await fixture.openTab(profile);
  await tab.evaluate((app) => app.client.play());
  await tab.waitForSavedFrames();
  await fixture.setPacketLoss({ udp: 100, tcp: 100 });
  const { room, spool } = await waitUntil(async () => {
    const status = await tab.getStatus();
    return status.spool.unsavedFrameCount >= 100 && status.spool.storageError && status;
  });
  await tab.evaluate((app) => app.client.close());
  await fixture.cluster.runCommand("room", "stop", fixture.roomId);

  assert.ok((await uploadSpool(nextVisit, fixture)).savedFrameCount >= spool.unsavedFrameCount);
  const { stemsByName } = await fixture.waitForTake(room.takeId);
  assert.ok(stemsByName.alto.frame_count >= spool.savedFrameCount + spool.unsavedFrameCount);
});

test("spoolError fires without the origin private file system", async (t) => {
  const fixture = await BrowserFixture.start(t);
  patchSpoolWorker(fixture, "delete StorageManager.prototype.getDirectory;");
  const tab = await fixture.joinRoom("alto", { toneHz: 750 });
  await tab.evaluate((app) => app.client.play());
  await waitUntil(() => tab.evaluate((app) => app.listErrorCodes("spoolError").length > 0));
  assert.match((await tab.getStatus()).spool.storageError, /private file system is unavailable/);
  await tab.waitForSavedFrames();
  await tab.evaluate((app) => app.leaveRoom());
});

/** Returns a tab of a profile with that release's spool, which has 107 unsaved frames. */
async function openReleasedSpool(fixture) {
  const profile = await fixture.createProfile();
  // Its token is of another cluster.
  await profile.route("**/v1/member/uploads", (route) =>
    route.fulfill({
      json: { refused_ranges: [] },
      headers: { "access-control-allow-origin": "*" },
    }),
  );
  const tab = await fixture.openTab(profile);
  const files = fs
    .readdirSync(RELEASED_SPOOL_DIRECTORY, { recursive: true })
    .filter((path) => fs.statSync(`${RELEASED_SPOOL_DIRECTORY}/${path}`).isFile())
    .map((path) => [path, [...fs.readFileSync(`${RELEASED_SPOOL_DIRECTORY}/${path}`)]]);
  await tab.evaluate(writeFiles, Object.fromEntries(files));
  return tab;
}

/** Runs in a page. Adds files of frame records, as in spool_format.h, to the log with frames. */
async function extendLog(_app, { fileCount, framesPerFile }) {
  const crcTable = Uint32Array.from({ length: 256 }, (_, value) => {
    for (let bit = 0; bit < 8; bit++) value = (value >>> 1) ^ (value & 1 ? 0xedb88320 : 0);
    return value;
  });
  const updateCrc = (crc, bytes) =>
    bytes.reduce((value, byte) => crcTable[(value ^ byte) & 255] ^ (value >>> 8), crc);
  let directory = await navigator.storage.getDirectory();
  for (let depth = 0; depth < 3; depth++) [directory] = await Array.fromAsync(directory.values());
  const [logName] = (await Array.fromAsync(directory.keys())).sort().at(-1).split("-");
  const logCrc = updateCrc(-1, new Uint8Array(BigUint64Array.of(BigInt(`0x${logName}`)).buffer));
  const [HEADER_BYTES, BODY_BYTES] = [13, 168];
  for (let fileIndex = 1; fileIndex <= fileCount; fileIndex++) {
    const bytes = new Uint8Array(framesPerFile * (HEADER_BYTES + BODY_BYTES));
    for (let index = 0; index < framesPerFile; index++) {
      const record = bytes.subarray(index * (HEADER_BYTES + BODY_BYTES));
      const view = new DataView(bytes.buffer, record.byteOffset);
      record.set([67, 75, 83, 49, 0, 0, 0, 0, 1, BODY_BYTES]);
      view.setUint32(HEADER_BYTES, 100 + fileIndex, true);
      view.setUint32(HEADER_BYTES + 4, index, true);
      view.setUint32(4, ~updateCrc(logCrc, record.subarray(8, HEADER_BYTES + BODY_BYTES)), true);
    }
    const name = `${logName}-${fileIndex.toString(16).padStart(8, "0")}`;
    const file = await directory.getFileHandle(name, { create: true });
    await new Blob([bytes]).stream().pipeTo(await file.createWritable());
  }
}

test("a spool of release 0.2.0 is uploaded whole", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const status = await uploadSpool(await openReleasedSpool(fixture), fixture);
  assert.deepEqual([status.savedFrameCount, status.abandonedFrameCount], [107, 0]);
});

test("a spool at its limit of 128 MiB opens", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const tab = await openReleasedSpool(fixture);
  await tab.evaluate(extendLog, { fileCount: 100, framesPerFile: 7400 });
  const readError = (app, options) => app.uploadSpool(options).catch(({ message }) => message);
  assert.match(
    await tab.evaluate(readError, { coordinators: fixture.coordinators, timeoutMs: 0 }),
    /^740\d{3} frames of \d takes are still in the spool/,
  );
});
