// Usage: scripts/test-browser THIS_FILE
// Alternates rooms of two browsers and of two native clients. One member sings noise on the beat,
// and the other records what it hears by its own song position. The primary is killed near the end.
import fs from "node:fs";
import os from "node:os";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { measureOffsetsMs } from "../../tests/browser/beat.js";
import { BrowserFixture } from "../../tests/browser/fixture.js";
import { synthesizeNoiseTrack } from "../../tests/browser/noise_track.js";
import { runProgram, waitUntil } from "../../tests/system/cluster.js";

const LOOP_DELAY_MS = 10;
const MIXER_IDS = ["mixer-0", "mixer-1", "mixer-2"];

/** Both return a function that gives the heard samples after the stop, and the device's latency. */
async function joinBrowsers(fixture) {
  const tabs = [];
  for (const name of ["singer", "hearer"]) {
    const tab = await fixture.joinRoom(name, { loopDelayMs: LOOP_DELAY_MS, loopGain: 0.5 });
    await tab.evaluate((app) => app.client.calibrate());
    tabs.push(tab);
  }
  await tabs[0].evaluate((app) => app.setBackingNoise(60));
  const deviceMs = (await tabs[1].getStatus()).timing.roundTripMs;
  return { deviceMs, readHeardSamples: (takeId) => fixture.readStem(takeId, "hearer") };
}

async function joinNativeClients({ cluster, roomId }) {
  fs.writeFileSync(`${cluster.directory}/noise.raw`, synthesizeNoiseTrack(60));
  const runFfmpeg = (words) => runProgram("ffmpeg", words.split(" "), cluster.processOptions);
  await runFfmpeg("-f f32le -ar 48000 -i noise.raw singer.wav");
  await runFfmpeg("-f lavfi -i anullsrc=r=48000:cl=mono:d=60 hearer.wav");
  const exits = ["singer", "hearer"].map((name) =>
    cluster.runCommand(
      "sing",
      roomId,
      `--name=${name}`,
      `--input=${name}.wav`,
      `--output=${name}-heard.wav`,
    ),
  );
  const readHeardSamples = async () => {
    await Promise.all(exits);
    await runFfmpeg("-i hearer-heard.wav -ac 1 -f s16le heard.raw");
    return new Int16Array(fs.readFileSync(`${cluster.directory}/heard.raw`).buffer);
  };
  return { readHeardSamples };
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

async function measureRoom(t, joinMembers) {
  const fixture = await BrowserFixture.start(t);
  const { cluster, roomId } = fixture;
  const emptyCpuPercent = await measureMixerCpu(cluster, 3000);
  const { deviceMs, readHeardSamples } = await joinMembers(fixture);
  await waitUntil(async () => (await fixture.getRoom()).members[1]?.is_connected);
  await setTimeout(3000);
  await cluster.runCommand("room", "play", roomId);
  const cpuPercent = await measureMixerCpu(cluster, 12_000);
  const { primary, take_id: takeId, frame_index: killIndex } = await fixture.getRoom();
  process.kill(cluster.findChildPid(primary), "SIGKILL");
  await setTimeout(3000);
  await cluster.runCommand("room", "stop", roomId);

  const offsetsMs = measureOffsetsMs(await readHeardSamples(takeId), [0, 500]);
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
    deviceMs,
    heardPercent: Math.round((100 * lagsMs.length) / (killIndex - 100)),
    longestGapMs: 20 * longestGapCount,
    totalGapMs: 20 * missingFrames.filter(Boolean).length,
    emptyCpuPercent,
    cpuPercent,
    loadAverage: os.loadavg()[0],
  };
}

for (let index = 0; index < 3; index++) {
  for (const joinMembers of [joinBrowsers, joinNativeClients]) {
    test(joinMembers.name, async (t) => console.log(await measureRoom(t, joinMembers)));
  }
}
