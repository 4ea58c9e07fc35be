"""A singer is erased while a take's share page is open in Chromium, and the visitor then seeks.

Right: once the page has removed the singer's track, its mix lacks that voice (P8, S9, A20).
Control: a page that is opened after the erasure. Needs chromium, node, and playwright-core, which
is looked up from the directory of stage.py (`npm ci`) or through NODE_PATH.
"""

import json
import shutil
import subprocess
import time
from pathlib import Path

import stage

BROWSER_SCRIPT = r"""
const [executablePath, origin, sharePath, apiKey] = process.argv.slice(1);
const measureLevels = (page) => page.evaluate(async () => {
  const audio = document.querySelector("audio");
  if (!window.analyser) {
    const context = new AudioContext({ sampleRate: 48000 });
    window.analyser = new AnalyserNode(context, { fftSize: 8192, smoothingTimeConstant: 0 });
    context.createMediaElementSource(audio).connect(analyser).connect(context.destination);
  }
  await audio.play();
  await new Promise((resolve) => setTimeout(resolve, 1500));
  const levels = new Float32Array(4096);
  analyser.getFloatFrequencyData(levels);
  audio.pause();
  const getLevel = (hz) => Math.max(-200, Math.round(levels[Math.round(hz * 8192 / 48000)]));
  const tracks = [...document.querySelectorAll(".track strong")].map((node) => node.textContent);
  return { tracks, ann_db: getLevel(440), bo_db: getLevel(1500) };
});
(async () => {
  const browser = await require("playwright-core").chromium.launch({
    executablePath, args: ["--disable-gpu", "--autoplay-policy=no-user-gesture-required"] });
  const openPage = async () => {
    const page = await browser.newPage();
    await page.goto(origin + sharePath);
    await page.locator(".waveform path").first().waitFor();
    return page;
  };
  const page = await openPage();
  const before = await measureLevels(page);
  const erasure = await (await fetch(`${origin}/v1/users/Bo`, {
    method: "DELETE", headers: { Authorization: `Bearer ${apiKey}` } })).json();
  await page.locator(".waveform").first().click();
  await page.locator(".track", { hasText: "Bo" }).waitFor({ state: "detached" });
  const after = await measureLevels(page);
  const control = await measureLevels(await openPage());
  console.log(JSON.stringify({ before, erasure, after, control }));
  await browser.close();
})();
"""
AUDIBLE_DB = -60


def has_only_ann(levels):
    return levels["ann_db"] > AUDIBLE_DB > levels["bo_db"]


def check_case(cluster):
    room, phones = cluster.create_room(), []
    for name, tone_hz in ("Ann", 440), ("Bo", 1500):
        reply = cluster.call_api(f"/v1/rooms/{room.id}/tickets", {"user_id": name, "name": name})
        phones.append(room.join_phone(name, ticket=reply["ticket"], tone_hz=tone_hz))
    room.play_song()
    time.sleep(10)
    room.send_command("stop")
    for phone in phones:
        phone.leave_room()
    room.wait_for_take()
    share_path = cluster.call_api(f"/v1/takes/{room.take_id}/links", {})["share_path"]
    arguments = shutil.which("chromium"), cluster.api_url, share_path, cluster.api_key
    result = json.loads(
        subprocess.check_output(
            ["node", "-e", BROWSER_SCRIPT, *arguments], cwd=Path(stage.__file__).parent, timeout=150
        )
    )
    return stage.Verdict(
        has_only_ann(result["after"]),
        json.dumps(result),
        has_only_ann(result["control"]) and result["before"]["bo_db"] > AUDIBLE_DB,
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19200)
