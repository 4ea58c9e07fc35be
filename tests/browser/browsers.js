import { chromium } from "playwright-core";

import { runProgram } from "../system/cluster.js";

const findProgram = async (name) => (await runProgram("which", [name])).stdout.trim();

/** With `pulseServer`, the browser uses that PulseAudio server in place of a fake device. */
export async function launchChromium({ browserArguments = [], pulseServer }) {
  return chromium.launch({
    executablePath: await findProgram("chromium"),
    args: [
      ...["--disable-gpu", "--no-proxy-server", "--autoplay-policy=no-user-gesture-required"],
      ...(pulseServer ? [] : ["--use-fake-device-for-media-stream"]),
      ...browserArguments,
    ],
    ignoreDefaultArgs: pulseServer ? ["--mute-audio"] : [],
    env: { ...process.env, PULSE_SERVER: pulseServer },
  });
}
