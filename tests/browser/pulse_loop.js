import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";

import { waitUntil } from "../system/cluster.js";

/** Starts a PulseAudio server whose microphone hears its speaker, and returns its address. */
export async function startPulseLoop(testContext, sampleRateHz) {
  const directory = fs.mkdtempSync(`${os.tmpdir()}/cuckoo-pulse-`);
  fs.writeFileSync(
    `${directory}/daemon.conf`,
    `default-sample-rate = ${sampleRateHz}\nalternate-sample-rate = ${sampleRateHz}\n`,
  );
  fs.writeFileSync(
    `${directory}/default.pa`,
    `load-module module-null-sink sink_name=speaker channels=1 format=float32le norewinds=1
     load-module module-remap-source source_name=microphone master=speaker.monitor
     set-default-source microphone
     load-module module-native-protocol-unix socket=${directory}/socket auth-anonymous=1`,
  );
  const options = ["--daemonize=no", "--exit-idle-time=-1", "--use-pid-file=no", "--disable-shm"];
  const server = spawn("pulseaudio", [...options, "-n", "--file=default.pa"], {
    cwd: directory,
    env: {
      PATH: process.env.PATH,
      HOME: directory,
      XDG_RUNTIME_DIR: directory,
      PULSE_CONFIG: `${directory}/daemon.conf`,
    },
    stdio: "ignore",
  });
  const exit = once(server, "exit");
  testContext.after(async () => {
    server.kill("SIGKILL");
    await exit;
    fs.rmSync(directory, { recursive: true });
  });
  await waitUntil(() => fs.existsSync(`${directory}/socket`));
  return `unix:${directory}/socket`;
}
