import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";

import { decodeCommand } from "../../browser/src/room_view.js";
import { runProgram, waitUntil } from "../system/cluster.js";
import { BrowserFixture } from "./fixture.js";

const [VOICE_HZ, BACKING_HZ] = [750, 1500];

test("a command event says if its position in an offline capture is unknown", () => {
  const isUnknown = (fields) =>
    decodeCommand({ command: { kind: "remove" }, ...fields }, {}).isCapturePositionUnknown;
  assert.equal(isUnknown({}), false);
  assert.equal(isUnknown({ is_capture_position_unknown: true }), true);
});

test("the installed package sings from another origin", async (t) => {
  const fixture = await BrowserFixture.start(t);
  const host = await fixture.joinRoom("host", {});
  const guest = await fixture.joinRoom("guest", { toneHz: VOICE_HZ });
  const getGuestLevel = () => host.evaluate((app) => app.client.getLevels().get("guest"));

  await t.test("each member's level follows the microphone and the mute", async () => {
    // The tone is at -15 dBFS.
    await waitUntil(async () => Math.abs((await getGuestLevel()) + 15) <= 6);
    await guest.evaluate((app) => app.client.setMuted(true));
    await waitUntil(async () => (await getGuestLevel()) === -127);
    assert.equal((await guest.getStatus()).isMuted, true);
    await guest.evaluate((app) => app.client.setMuted(false));
    await host.waitForTones(VOICE_HZ);
  });

  await t.test("commands reach every member in order, and the backing track plays", async () => {
    await host.evaluate((app, toneHz) => app.setBackingTone(toneHz, 120), BACKING_HZ);
    assert.equal(await host.evaluate((app) => app.client.getBackingPositionMs()), null);
    await host.evaluate(async ({ client }) => {
      await client.setSong({ id: "song-1", trackHash: "hash", durationMs: 600_001 });
      await client.setReady(true);
      await client.setMemberGain("guest", -1.5);
      await client.play();
    });
    await host.waitForTones(VOICE_HZ, BACKING_HZ);
    await waitUntil(() => guest.evaluate((app) => app.client.getBackingPositionMs() > 4000));
    const commands = await guest.evaluate((app) =>
      app.events.filter(({ name }) => name === "command").map(({ value }) => value),
    );
    assert.deepEqual(
      commands.map(({ kind }) => kind),
      ["set_song", "set_ready", "set_gain", "play"],
    );
    const { song, members, playback } = commands.at(-1).room;
    assert.deepEqual(song, { id: "song-1", trackHash: "hash", durationMs: 600_020 });
    assert.equal(playback, "playing");
    const common = { role: "host", isMuted: false };
    assert.deepEqual(members, [
      { ...common, userId: "host", name: "host", isSelf: false, isReady: true, gainDb: 0 },
      { ...common, userId: "guest", name: "guest", isSelf: true, isReady: false, gainDb: -1.5 },
    ]);
  });

  await t.test("a member is mixed and follows a seek while its page is blocked", async () => {
    const getMixedCount = async () => (await fixture.getRoom()).members[1].link?.mixed_frames;
    const blocking = guest.evaluate(({ client }) => {
      const deadline = performance.now() + 150_000;
      while (client.getBackingPositionMs() < 100_000 && performance.now() < deadline);
      return client.getBackingPositionMs();
    });
    const startCount = await waitUntil(getMixedCount);
    await waitUntil(async () => (await getMixedCount()) > startCount + 100);
    await host.evaluate((app) => app.client.seek(100_000));
    assert.ok((await blocking) >= 100_000);
  });

  await t.test("a rejected command names its cause", async () => {
    const codes = await host.evaluate(({ client, getErrorCode }) =>
      Promise.all(
        [
          client.setSong({ id: "song-2" }),
          client.setSong(),
          client.seek(-1),
          client.removeMember("nobody\ud800"),
          client.join("another-ticket"),
        ].map(getErrorCode),
      ),
    );
    assert.deepEqual(codes, ["conflict", ...Array(3).fill("invalid_argument"), "conflict"]);
  });

  await t.test("the take has both voices, and a removed member ends with an error", async () => {
    const { takeId } = (await host.getStatus()).room;
    await host.evaluate((app) => app.client.stop());
    await fixture.waitForTake(takeId);
    await fixture.cluster.checkExport(takeId, ["host", "guest"]);
    await host.evaluate((app) => app.client.removeMember("guest"));
    const getEndCode = (app) => app.events.find(({ name }) => name === "ended")?.value.code;
    assert.equal(await waitUntil(() => guest.evaluate(getEndCode)), "permission_denied");
    await host.evaluate((app) => app.leaveRoom());
    assert.deepEqual((await fixture.getRoom()).members, []);
  });

  await t.test("createClient and join reject with the cause", async () => {
    const { coordinators } = fixture;
    const createClient = (app, options) => app.getErrorCode(app.createClient(options));
    const profile = await fixture.createProfile([]);
    const plainTab = await fixture.openTab(profile, "?not-isolated");
    assert.equal(await plainTab.evaluate(createClient, { coordinators }), "unsupported");
    const tab = await fixture.openTab(profile);
    assert.equal(await tab.evaluate(createClient, { coordinators }), "permission_denied");
    assert.equal(await tab.evaluate(createClient, { coordinators: ["a.b"] }), "invalid_argument");
    const joinRoom = async (app, options) =>
      app.getErrorCode((await app.createClient(options)).join("forged"));
    const options = { coordinators, microphone: false };
    assert.equal(await tab.evaluate(joinRoom, options), "unauthenticated");
  });

  await t.test("the guide's example compiles with the package's types", async () => {
    const guide = fs.readFileSync("docs/browser.md", "utf8");
    const example = guide.match(/```ts\n(.*?)```/s)[1];
    const misuse = "// @ts-expect-error\ncreateClient({});\n";
    fs.writeFileSync(`${fixture.projectDirectory}/example.ts`, example + misuse);
    const options = ["--strict", "--noEmit", "--target", "es2022", "--module", "nodenext"];
    await runProgram(path.resolve("node_modules/.bin/tsc"), [...options, "example.ts"], {
      cwd: fixture.projectDirectory,
    });
  });
});
