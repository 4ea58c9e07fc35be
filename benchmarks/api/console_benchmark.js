// Usage: node console_benchmark.js CLIENT_TOML
// Times each console page in headless Chromium, and saves its screenshot beside CLIENT_TOML.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { chromium } from "playwright-core";

const REPEAT_COUNT = 3;

const configPath = process.argv[2];
const config = fs.readFileSync(configPath, "utf8");
const executablePath = execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({
  executablePath,
  args: ["--disable-gpu", "--disable-quic"],
});
const page = await browser.newPage();
await page.goto(config.match(/http:[^"']+/)[0]);
await page.getByLabel("API key").fill(config.match(/api_key = .(\w+)/)[1]);
await page.keyboard.press("Enter");
await page.getByRole("link", { name: "Rooms" }).click();
const roomHash = await page.locator("tbody a").first().getAttribute("href");

/** Runs in the page. Returns the milliseconds from a navigation until `selector` is painted. */
async function timeNavigation([hash, selector]) {
  const startTime = performance.now();
  location.hash = hash;
  await new Promise((resolve) => addEventListener("hashchange", resolve, { once: true }));
  while (!document.querySelector(selector)) await new Promise(requestAnimationFrame);
  await new Promise((resolve) => setTimeout(resolve));
  return Math.round(performance.now() - startTime);
}

const views = [
  { name: "cluster", hash: "#", selector: ".node", timesMs: [] },
  { name: "rooms", hash: "#rooms=", selector: "tbody a", timesMs: [] },
  { name: "rooms-of-mixer", hash: "#rooms=stub-1", selector: "tbody a", timesMs: [] },
  { name: "room", hash: roomHash, selector: ".history", timesMs: [] },
];
for (let repeat = 0; repeat < REPEAT_COUNT; ++repeat) {
  for (const { name, hash, selector, timesMs } of views) {
    timesMs.push(await page.evaluate(timeNavigation, [hash, selector]));
    if (repeat === 0) await page.screenshot({ path: `${path.dirname(configPath)}/${name}.png` });
  }
}
for (const { name, timesMs } of views)
  console.log(`console page ${name}: ${timesMs.join(", ")} ms`);
await browser.close();
