import playwright from "playwright-core";

import { runProgram } from "../system/cluster.js";

const findProgram = async (name) => (await runProgram("which", [name])).stdout.trim();

/** With `pulseServer`, the browser uses that PulseAudio server in place of a fake device. */
export async function launchChromium({ browserArguments = [], pulseServer }) {
  return playwright.chromium.launch({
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

/**
 * Playwright drives an unpatched Firefox through WebDriver BiDi. It needs no permission for the
 * microphone, and an output device for an AudioContext.
 */
export async function launchFirefox({ pulseServer }) {
  return playwright._bidiFirefox.launch({
    executablePath: await findProgram("firefox-esr"),
    firefoxUserPrefs: {
      "media.autoplay.default": 0,
      "media.navigator.permission.disabled": true,
      "media.navigator.streams.fake": false,
      "network.proxy.type": 0,
    },
    env: { ...process.env, PULSE_SERVER: pulseServer },
  });
}
