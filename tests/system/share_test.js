import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { launchBrowser } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

function getPlayerProperty(page, name) {
  return page.locator("audio").evaluate((audio, key) => audio[key], name);
}

function findSoloButton(page, name) {
  return page.locator(".track", { hasText: name }).getByRole("button", { name: "Solo" });
}

async function waitUntilPlaying(page) {
  await waitUntil(async () => (await getPlayerProperty(page, "readyState")) > 2);
  const initialTime = await getPlayerProperty(page, "currentTime");
  await waitUntil(
    async () => Math.abs((await getPlayerProperty(page, "currentTime")) - initialTime) > 0.3,
  );
}

async function startPlayback(page) {
  await page.locator("audio").evaluate((audio) => Object.assign(audio, { loop: true }).play());
  await waitUntilPlaying(page);
}

async function checkRepeatedSolo({ page }) {
  await startPlayback(page);
  await page.route("**/stems/**", () => {}); // A slow link: the stem is still loading.
  await findSoloButton(page, "Ann").dblclick();
  assert.equal(await getPlayerProperty(page, "paused"), false);
  assert.ok((await getPlayerProperty(page, "currentTime")) > 0);
  await waitUntilPlaying(page);
}

async function checkRecoveryAfterOutage({ page }) {
  await startPlayback(page);
  await page.context().setOffline(true);
  await findSoloButton(page, "Cy").click();
  await page.locator("audio").scrollIntoViewIfNeeded();
  assert.ok((await page.getByRole("alert").boundingBox()).y >= 0, "the error is off screen");
  await page.context().setOffline(false);
  await page.getByRole("alert").waitFor({ state: "hidden" });
  await waitUntilPlaying(page);
  assert.match(await getPlayerProperty(page, "currentSrc"), /stems/);
}

async function checkDownload({ page }) {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("link", { name: "FLAC" }).click(),
  ]);
  assert.equal(download.suggestedFilename(), "mix.flac");
  assert.equal(fs.readFileSync(await download.path()).toString("latin1", 0, 4), "fLaC");
}

async function checkIncompleteLink({ page }) {
  const url = page.url();
  for (const pattern of [/take=[^&]*/, /token=.*/]) {
    await page.goto(url.replace(pattern, ""));
    assert.match(await page.getByRole("alert").textContent(), /link is incomplete/);
  }
}

async function checkExpiredLink({ page, cluster, takePath }) {
  const { token } = await cluster.callApi("POST", `${takePath}/links`, { expires_in_s: 1 });
  await setTimeout(1100);
  await page.route("**/v1/**", (route) =>
    route.continue({
      url: route
        .request()
        .url()
        .replace(/token=.*/, `token=${token}`),
    }),
  );
  await page.getByRole("link", { name: "FLAC" }).click();
  assert.match(await page.getByRole("alert").textContent(), /expired/);
}

async function checkErasedSinger({ page, cluster }) {
  const earlierMixUrl = await getPlayerProperty(page, "currentSrc");
  await cluster.callApi("DELETE", "/v1/users/Bo");
  await findSoloButton(page, "Bo").click();
  await findSoloButton(page, "Bo").waitFor({ state: "detached" });
  assert.deepEqual(await page.locator(".track strong").allTextContents(), ["Ann", "Cy"]);
  await page.locator(".waveform path").nth(1).waitFor();
  await startPlayback(page);
  assert.match(await getPlayerProperty(page, "currentSrc"), /mix/);
  assert.notEqual(await getPlayerProperty(page, "currentSrc"), earlierMixUrl);
  await page.getByRole("alert").waitFor({ state: "hidden" });
}

async function checkUntouchedPageDropsErasedSinger({ page, cluster }) {
  const earlierMixUrl = await getPlayerProperty(page, "src");
  await cluster.callApi("DELETE", "/v1/users/Cy");
  await findSoloButton(page, "Cy").waitFor({ state: "detached" });
  assert.notEqual(await getPlayerProperty(page, "src"), earlierMixUrl);
}

async function checkDeletedTake({ page, cluster, takePath }) {
  await cluster.callApi("DELETE", takePath);
  assert.match(await page.getByRole("alert").textContent(), /deleted/);
  assert.ok(await page.locator("audio").isHidden());
  assert.equal(await page.locator(".track").count(), 0);
  assert.equal(await getPlayerProperty(page, "readyState"), 0);
}

test("the share page during faults", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  const { openPage, pageErrors } = await launchBrowser(t);
  await cluster.start();
  const takeId = await cluster.finishTake(await cluster.startTake({ Ann: [], Bo: [], Cy: [] }));
  const takePath = `/v1/takes/${takeId}`;
  const link = await cluster.callApi("POST", `${takePath}/links`, {});
  const checks = [
    checkRepeatedSolo,
    checkRecoveryAfterOutage,
    checkDownload,
    checkIncompleteLink,
    checkExpiredLink,
    checkErasedSinger,
    checkUntouchedPageDropsErasedSinger,
    checkDeletedTake,
  ];
  for (const check of checks) {
    const page = await openPage();
    await page.setViewportSize({ width: 360, height: 560 });
    await page.goto(cluster.origin + link.share_path);
    await page.locator(".waveform path").first().waitFor();
    await waitUntil(() => getPlayerProperty(page, "duration"));
    await t.test(check.name, () => check({ page, cluster, takePath }));
    await page.close();
  }
  assert.deepEqual(pageErrors, []);
});
