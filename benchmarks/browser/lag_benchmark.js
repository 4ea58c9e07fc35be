// Usage: scripts/test-browser THIS_FILE
// Alternates rooms of two browsers and of two native clients, each on a PulseAudio loop of its own.
// Only the singer has a backing track, so the hearer's stem has it late by the lag from microphone
// to speaker. The primary is killed near the end.
import fs from "node:fs";
import os from "node:os";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { measureOffsetsMs } from "../../tests/browser/beat.js";
import { launchChromium } from "../../tests/browser/browsers.js";
import { BrowserFixture } from "../../tests/browser/fixture.js";
import { synthesizeNoiseTrack } from "../../tests/browser/noise_track.js";
import { startPulseLoop } from "../../tests/browser/pulse_loop.js";
import { runProgram, waitUntil } from "../../tests/system/cluster.js";

const MIXER_IDS = ["mixer-0", "mixer-1", "mixer-2"];

async function joinBrowser(t, fixture, name, pulseServer) {
  const browser = await launchChromium({ pulseServer });
  t.after(() => browser.close());
  const profile = await browser.newContext({ permissions: ["microphone"] });
  const tab = await fixture.joinRoom(name, {}, profile);
  const { roundTripMs } = await tab.evaluate((app) => app.client.calibrate());
  t.diagnostic(`the ${name}'s device has a round trip of ${roundTripMs} ms`);
  if (name === "singer") await tab.evaluate((app) => app.setBackingNoise(60));
}

async function joinNativeClient(t, { cluster, roomId }, name, pulseServer) {
  const { directory, processOptions } = cluster;
  fs.writeFileSync(`${directory}/.asoundrc`, "pcm.!default { type pulse }");
  fs.writeFileSync(`${directory}/noise.raw`, synthesizeNoiseTrack(60));
  const conversion = `-f f32le -ar 48000 -i noise.raw ${name}.wav`;
  await runProgram("ffmpeg", conversion.split(" "), processOptions);
  Object.assign(processOptions.env, { HOME: directory, PULSE_SERVER: pulseServer });
  const backing = name === "singer" ? ["--backing=singer.wav"] : [];
  const command = cluster.runCommand("sing", roomId, `--name=${name}`, "--device", ...backing);
  command.catch(() => {});
  for (const stream of [command.child.stdout, command.child.stderr]) {
    stream.on("data", (text) => t.diagnostic(text.trim()));
  }
}

/** Returns the percent of a core that the mixers and their relays use. */
async function measureMixerCpu(cluster, durationMs) {
  const pids = MIXER_IDS.flatMap((id) => [
    cluster.findChildPid(id),
    ...["WebTransport", "WebSocket"].map((transport) => cluster.findRelayPid(id, transport)),
  ]);
  const readCpuNs = () =>
    pids
      .flatMap((pid) => fs.readdirSync(`/proc/${pid}/task`).map((id) => `/proc/${pid}/task/${id}`))
      .reduce((sum, path) => sum + parseInt(fs.readFileSync(`${path}/schedstat`, "utf8")), 0);
  const startNs = readCpuNs();
  await setTimeout(durationMs);
  return Math.round((readCpuNs() - startNs) / durationMs / 100) / 100;
}

async function measureRoom(t, joinMember) {
  const fixture = await BrowserFixture.start(t);
  const { cluster, roomId } = fixture;
  const emptyCpuPercent = await measureMixerCpu(cluster, 3000);
  for (const name of ["singer", "hearer"]) {
    await joinMember(t, fixture, name, await startPulseLoop(t, 48000));
  }
  await waitUntil(async () => (await fixture.getRoom()).members[1]?.is_connected);
  await setTimeout(3000);
  await cluster.runCommand("room", "play", roomId);
  const cpuPercent = await measureMixerCpu(cluster, 12_000);
  const { primary, take_id: takeId, frame_index: killIndex } = await fixture.getRoom();
  process.kill(cluster.findChildPid(primary), "SIGKILL");
  await setTimeout(3000);
  await cluster.runCommand("room", "stop", roomId);

  const offsetsMs = measureOffsetsMs(await fixture.readStem(takeId, "hearer"), [0, 500]);
  const lagsMs = offsetsMs.slice(100, killIndex).filter((offsetMs) => offsetMs !== null);
  lagsMs.sort((a, b) => a - b);
  const missingFrames = offsetsMs.slice(killIndex, killIndex + 100).map((ms) => ms === null);
  let [gapCount, longestGapCount] = [0, 0];
  for (const isMissing of missingFrames) {
    gapCount = isMissing ? gapCount + 1 : 0;
    longestGapCount = Math.max(longestGapCount, gapCount);
  }
  return {
    medianLagMs: Math.round(lagsMs[lagsMs.length >> 1]),
    heardPercent: Math.round((100 * lagsMs.length) / (killIndex - 100)),
    longestGapMs: 20 * longestGapCount,
    totalGapMs: 20 * missingFrames.filter(Boolean).length,
    emptyCpuPercent,
    cpuPercent,
    loadAverage: os.loadavg()[0],
  };
}

for (let index = 0; index < 3; index++) {
  for (const joinMember of [joinBrowser, joinNativeClient]) {
    test(joinMember.name, async (t) =>
      t.diagnostic(JSON.stringify(await measureRoom(t, joinMember))),
    );
  }
}
