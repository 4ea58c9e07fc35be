import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "playwright-core";

import { BUILD_DIRECTORY, Cluster, runProgram, waitUntil } from "./cluster.js";

const MARKUP_NAME = "<img src=x onerror=alert(1)>";

function saveScreenshot(page, name) {
  return page.screenshot({ path: `${BUILD_DIRECTORY}/screenshots/${name}.png`, fullPage: true });
}

async function signIn(page, apiKey) {
  await page.getByLabel("API key").fill(apiKey);
  await page.keyboard.press("Enter");
}

async function checkSignIn({ page, cluster }) {
  await page.goto(cluster.origin);
  await signIn(page, "wrong");
  await page.getByText("rejected this API key").waitFor();
  assert.equal(await page.locator(".node").count(), 0);
  await signIn(page, cluster.apiKey);
  await page.getByText("mixer-2").waitFor();
  assert.equal(await page.locator(".node").count(), 9);
  await page.getByText("GB free").nth(2).waitFor();
}

async function checkLiveRoom({ page, take }) {
  await page.getByRole("link", { name: "Rooms" }).click();
  await page.getByText(MARKUP_NAME).waitFor();
  await page.getByRole("link", { name: take.roomId }).click();
  const findRow = (name) => page.locator("tr", { hasText: name });
  await findRow("山田").locator(".badge.bad", { hasText: "packet loss" }).waitFor();
  await findRow(MARKUP_NAME).locator(".badge", { hasText: "high delay" }).waitFor();
  await findRow("Ann").locator(".badge.good").waitFor();
  assert.equal(await page.locator("#view img").count(), 0);
  await saveScreenshot(page, "room");
}

async function checkFailover({ page, cluster, take }) {
  await page.getByRole("link", { name: "Cluster" }).click();
  const { primary } = await cluster.queryJson("room", "show", take.roomId);
  const { nodes } = await cluster.queryJson("status");
  process.kill(nodes.find((node) => node.id === primary).pid, "SIGKILL");
  await page.locator(".node", { hasText: primary }).getByText("gone").waitFor();
  await page.getByText(`1 node down: ${primary}`).waitFor();
  await page.locator(".statistic", { hasText: /^Failovers[1-9]/ }).waitFor();
  await saveScreenshot(page, "cluster");
}

async function checkPaging({ page, cluster }) {
  for (let index = 0; index < 54; ++index)
    await cluster.runCommand("room", "create", "--seats", "2");
  await page.getByRole("link", { name: "Rooms" }).click();
  await waitUntil(async () => (await page.locator("tbody tr").count()) === 50);
  await page.getByRole("link", { name: "Next page" }).click();
  await waitUntil(async () => (await page.locator("tbody tr").count()) === 5);
}

async function checkSharePage({ page: consolePage, cluster, take, openPage }) {
  await cluster.finishTake(take);
  await consolePage.getByLabel("Room id").fill(take.roomId);
  await consolePage.keyboard.press("Enter");
  await consolePage.getByRole("button", { name: "Open share page" }).click();
  await consolePage.waitForURL(/share/);

  const page = await openPage(); // Has no API key.
  await page.goto(consolePage.url());
  await page.locator(".waveform path").nth(2).waitFor();
  assert.deepEqual(await page.locator(".track strong").allTextContents(), [
    "Ann",
    "山田",
    MARKUP_NAME,
  ]);
  const player = page.locator("audio");
  const getProperty = (name) => player.evaluate((audio, key) => audio[key], name);
  const duration = await waitUntil(() => getProperty("duration"));
  await page.locator(".waveform").first().click();
  await page.getByRole("button", { name: "Solo" }).first().click();
  await waitUntil(async () => (await getProperty("readyState")) > 2);
  assert.match(await getProperty("currentSrc"), /stems/);
  assert.ok(Math.abs((await getProperty("currentTime")) / duration - 0.5) < 0.01);
  await player.evaluate((audio) => audio.play());
  await waitUntil(async () => (await getProperty("currentTime")) > duration / 2 + 0.5);
  await saveScreenshot(page, "share");

  await page.goto(consolePage.url().replace("token=", "token=0"));
  await page.getByText("This take cannot be shown").waitFor();
}

test("the console on a real cluster", async (t) => {
  const cluster = new Cluster();
  const executablePath = (await runProgram("which", ["chromium"])).stdout.trim();
  const browser = await chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--disable-quic"],
  });
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const pageErrors = [];
  const openPage = async () =>
    (await browser.newPage()).on("pageerror", (error) => pageErrors.push(error));

  await cluster.start();
  const take = await cluster.startTake({
    Ann: ["--delay-ms=10"],
    山田: ["--delay-ms=25", "--loss-percent=30"],
    [MARKUP_NAME]: ["--delay-ms=95"],
  });
  const context = { page: await openPage(), cluster, take, openPage };
  for (const check of [checkSignIn, checkLiveRoom, checkPaging, checkFailover, checkSharePage]) {
    await t.test(check.name, () => check(context));
  }
  assert.deepEqual(pageErrors, []);
});
