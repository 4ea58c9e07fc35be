// Usage: scripts/test-browser THIS_FILE
// Measures what Chromium's echo cancellation does to a voice. Another program plays a sawtooth with
// vibrato into the PulseAudio loop, and the page records the microphone with and without it.
import { spawn } from "node:child_process";
import { test } from "node:test";

import { launchChromium } from "../../tests/browser/browsers.js";
import { BrowserFixture } from "../../tests/browser/fixture.js";
import { startPulseLoop } from "../../tests/browser/pulse_loop.js";

/** Runs in the page. Returns the delay and the level that the cancellation gives the voice. */
async function compareMicrophones(app, coordinators) {
  const { synthesizeNoiseTrack } = await import("./noise_track.js");
  const context = new AudioContext();
  const openMicrophone = (echoCancellation) =>
    navigator.mediaDevices.getUserMedia({
      audio: { echoCancellation, noiseSuppression: false, autoGainControl: false },
    });
  const streams = [await openMicrophone(false), await openMicrophone(true)];
  const analysers = streams.map((stream) =>
    context.createMediaStreamSource(stream).connect(new AnalyserNode(context, { fftSize: 32768 })),
  );
  const compareRecordings = async () => {
    await new Promise((resolve) => setTimeout(resolve, 3000));
    const recordings = analysers.map(() => new Float32Array(32768));
    analysers.forEach((analyser, index) => analyser.getFloatTimeDomainData(recordings[index]));
    const [raw, cancelled] = recordings;
    const multiply = (first, second, offset) => {
      let sum = 0;
      for (let i = 8000; i < 24000; i += 2) sum += first[i] * second[i + offset];
      return sum;
    };
    let best = { product: 0, offset: 0 };
    for (let offset = -8000; offset < 8000; offset += 2) {
      const product = multiply(raw, cancelled, offset);
      if (product > best.product) best = { product, offset };
    }
    const energy = multiply(cancelled, cancelled, 0);
    return {
      delayMs: Math.round(best.offset / 4.8) / 10,
      levelDb: Math.round(10 * Math.log10(energy)),
    };
  };
  const alone = await compareRecordings();

  const buffer = new AudioBuffer({ sampleRate: 48000, length: 48000 * 10 });
  buffer.copyToChannel(synthesizeNoiseTrack(10), 0);
  const backing = new AudioBufferSourceNode(context, { buffer });
  backing.connect(context.destination);
  backing.start();
  const withBacking = await compareRecordings();
  backing.stop();

  const client = await app.createClient({
    coordinators,
    microphone: streams[1],
    audioContext: context,
  });
  return {
    delayMs: alone.delayMs,
    reportedDelayMs:
      1000 *
      streams
        .map((stream) => stream.getTracks()[0].getSettings().latency)
        .reduce((raw, cancelled) => cancelled - raw),
    levelChangeWithBackingDb: withBacking.levelDb - alone.levelDb,
    calibration: await app.getErrorCode(client.calibrate()),
  };
}

test("8 page loads", async (t) => {
  const pulseServer = await startPulseLoop(t, 48000);
  const fixture = await BrowserFixture.start(t, {
    launchBrowser: () => launchChromium({ pulseServer }),
  });
  const voice = "aevalsrc=0.05*(random(0)-0.5)+0.2*(mod(220*t+sin(35*t)\\,1)-0.5):s=48000";
  const singer = spawn(
    "ffmpeg",
    ["-re", "-f", "lavfi", "-i", voice, "-f", "pulse", "-server", pulseServer, "voice"],
    { stdio: "ignore" },
  );
  t.after(() => singer.kill("SIGKILL"));
  for (let index = 0; index < 8; index++) {
    const profile = await fixture.createProfile();
    const tab = await fixture.openTab(profile);
    console.log(JSON.stringify(await tab.evaluate(compareMicrophones, fixture.coordinators)));
    await profile.close();
  }
});
