// Usage: [LOAD_COUNT=20] [RATES_HZ="48000 44100"] [BROWSER=firefox] scripts/test-browser THIS_FILE
// The microphone hears the backing track through PulseAudio. Each page load calibrates, sings,
// stalls twice, and prints where its saved frames are against the beat.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { measureBeat } from "../../tests/browser/beat.js";
import { launchChromium, launchFirefox } from "../../tests/browser/browsers.js";
import { BrowserFixture } from "../../tests/browser/fixture.js";
import { startPulseLoop } from "../../tests/browser/pulse_loop.js";
import { runProgram, waitUntil } from "../../tests/system/cluster.js";

const { LOAD_COUNT = 20, RATES_HZ = "48000 44100", BROWSER } = process.env;
const STALL_MS = 100;
/** The song position of each stall, and the command lines of the processes that it pauses. */
const STALLS = [
  [2000, /--type=renderer| tab$/],
  [4500, /AudioService|firefox-esr --remote/],
];
const END_POSITION_MS = 7500;
const MAX_OFFSET_MS = 10;

/** Pauses those of this process's descendants whose command line matches `pattern`. */
async function stallProcesses(pattern) {
  const { stdout } = await runProgram("ps", ["-e", "-ww", "-o", "pid=,ppid=,args="]);
  const rows = stdout.split("\n").map((line) => line.trim().split(/ +/));
  const listDescendants = (pid) =>
    rows.filter((row) => row[1] === pid).flatMap((row) => [row, ...listDescendants(row[0])]);
  const pids = listDescendants(String(process.pid))
    .filter((row) => pattern.test(row.join(" ")))
    .map((row) => Number(row[0]));
  assert.notEqual(pids.length, 0, `no process matches ${pattern}`);
  for (const pid of pids) process.kill(pid, "SIGSTOP");
  await setTimeout(STALL_MS);
  for (const pid of pids) process.kill(pid, "SIGCONT");
}

/** Returns the start, the duration and the first offset of each run of frames off the beat. */
function listOffBeatRuns(frames) {
  const runs = [];
  let run = null;
  for (const { positionMs, offsetMs } of frames) {
    if (Math.abs(offsetMs) <= MAX_OFFSET_MS) {
      run = null;
      continue;
    }
    if (!run) runs.push((run = { positionMs, offsetMs: Math.round(offsetMs) }));
    run.durationMs = positionMs + 20 - run.positionMs;
  }
  return runs;
}

async function measurePageLoad(fixture, name) {
  const profile = await (BROWSER ? fixture.browser.newContext() : fixture.createProfile());
  const tab = await fixture.joinRoom(name, {}, profile);
  const waitForPosition = (positionMs) =>
    waitUntil(() => tab.evaluate((app, ms) => app.client.getBackingPositionMs() > ms, positionMs));
  const reportedMs = (await tab.getStatus()).timing.roundTripMs;
  const calibration = await tab.evaluate((app) => app.getErrorCode(app.client.calibrate()));
  const measuredMs = (await tab.getStatus()).timing.roundTripMs;
  await tab.evaluate((app) => app.setBackingNoise(30).then(() => app.client.play()));
  for (const [positionMs, pattern] of STALLS) {
    await waitForPosition(positionMs);
    await stallProcesses(pattern);
  }
  await waitForPosition(END_POSITION_MS);
  const { takeId } = (await tab.getStatus()).room;
  await tab.evaluate((app) => app.client.stop());
  await fixture.waitForTake(takeId);
  await tab.evaluate((app) => app.leaveRoom());
  await profile.close();

  const frames = await measureBeat(fixture, takeId, name);
  const verifiedFrames = frames.filter(({ isVerified }) => isVerified);
  return {
    calibration,
    measuredMs: Math.round(measuredMs),
    reportedErrorMs: Math.round(reportedMs - measuredMs),
    frameCount: frames.length,
    verifiedCount: verifiedFrames.length,
    verifiedOffsetMs: Math.max(0, ...verifiedFrames.map(({ offsetMs }) => Math.abs(offsetMs))),
    offBeatRuns: listOffBeatRuns(frames),
  };
}

for (const rateHz of RATES_HZ.split(" ")) {
  test(`${LOAD_COUNT} page loads at ${rateHz} Hz`, async (t) => {
    const pulseServer = await startPulseLoop(t, rateHz);
    const launchBrowser = BROWSER === "firefox" ? launchFirefox : launchChromium;
    const fixture = await BrowserFixture.start(t, {
      launchBrowser: () => launchBrowser({ pulseServer }),
    });
    for (let index = 0; index < LOAD_COUNT; index++) {
      console.log(JSON.stringify(await measurePageLoad(fixture, `singer-${index}`)));
    }
  });
}
