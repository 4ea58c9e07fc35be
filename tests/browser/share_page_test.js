// The share page, as a phone shows it.
import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { test } from "node:test";

import { Cluster, runProgram, waitUntil } from "../system/cluster.js";
import { launchChromium } from "./browsers.js";

const PHONE = { viewport: { width: 360, height: 640 }, isMobile: true, hasTouch: true };
const TITLE = "Our <i>song</i>";
const MARKUP_NAME = "<img src=x>Bo";
const LYRICS =
  "[00:00.00]First <b>line</b>\n[00:03.00]The chorus comes in here\n[00:30.00]Last line";
const BACKING_HZ = 1500;
/** If set, the test leaves screenshots there. */
const { SCREENSHOT_DIRECTORY } = process.env;

function getPlayerProperty(page, name) {
  return page.locator("audio").evaluate((audio, key) => audio[key], name);
}

function findButton(page, name) {
  return page.getByRole("button", { name, exact: true });
}

function waitForAlert(page, text) {
  return page.getByRole("alert").filter({ hasText: text }).waitFor();
}

async function saveScreenshot(page, name) {
  const path = `${SCREENSHOT_DIRECTORY}/share-${name}.png`;
  if (SCREENSHOT_DIRECTORY) await page.screenshot({ path, fullPage: true });
}

async function waitUntilPlaying(page) {
  await waitUntil(async () => (await getPlayerProperty(page, "readyState")) > 2);
  const initialTime = await getPlayerProperty(page, "currentTime");
  await waitUntil(
    async () => Math.abs((await getPlayerProperty(page, "currentTime")) - initialTime) > 0.3,
  );
}

async function startPlayback(page) {
  await page.locator("audio").evaluate((audio) => (audio.loop = true));
  await findButton(page, "Play").tap();
  await waitUntilPlaying(page);
}

/** Returns the amplitude of BACKING_HZ in the second second of the player's source. */
function measureBacking(page) {
  return page.locator("audio").evaluate(async (audio, frequencyHz) => {
    const bytes = await (await fetch(audio.src)).arrayBuffer();
    const buffer = await new OfflineAudioContext(2, 1, 48000).decodeAudioData(bytes);
    const samples = buffer.getChannelData(0).subarray(48000, 96000);
    const correlate = (wave) =>
      samples.reduce((sum, x, i) => sum + x * wave((2 * Math.PI * frequencyHz * i) / 48000), 0);
    return (2 * Math.hypot(correlate(Math.sin), correlate(Math.cos))) / samples.length;
  }, BACKING_HZ);
}

async function checkPlayback({ openLink, createLink }) {
  const page = await openLink((await createLink()).share_path + "&fbclid=a&utm_term=5%&utm_term=");
  await page.getByRole("heading", { name: TITLE }).waitFor();
  assert.equal(await page.locator("#names").textContent(), `Ann, ${MARKUP_NAME}, Cy`);
  await page.locator("#lyrics .current", { hasText: "First <b>line</b>" }).waitFor();
  const { y, height } = await findButton(page, "Play").boundingBox();
  assert.ok(y + height < PHONE.viewport.height / 2, "the player is not first");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  assert.ok(await page.locator("#editor").isHidden());
  assert.match(await getPlayerProperty(page, "src"), /rendition\?format=m4a&version=/);
  assert.ok((await measureBacking(page)) > 0.01, "the backing is missing");

  await page.getByLabel("Position").fill("4000");
  await page.locator("#lyrics .current", { hasText: "The chorus" }).waitFor();
  await page.locator("#waveform rect").first().waitFor();
  await findButton(page, "Play").tap();
  await saveScreenshot(page, "playing");
  await waitUntil(() => page.locator("audio").evaluate((audio) => audio.played.length));
  assert.ok((await page.locator("audio").evaluate((audio) => audio.played.start(0))) > 3.9);
  await findButton(page, "Play").waitFor();
  await page.locator("#lyrics .current", { hasText: "First" }).waitFor();
}

async function checkRepeatedSolo({ openLink, createLink }) {
  const page = await openLink((await createLink()).share_path);
  await startPlayback(page);
  await page.route("**/stems/**", () => {}); // A slow link: the stem is still loading.
  await findButton(page, "Solo Ann").dblclick();
  assert.equal(await getPlayerProperty(page, "paused"), false);
  assert.ok((await getPlayerProperty(page, "currentTime")) > 0);
  await waitUntilPlaying(page);
}

async function checkRecoveryAfterOutage({ openLink, createLink }) {
  const page = await openLink((await createLink()).share_path);
  await startPlayback(page);
  await page.context().setOffline(true);
  await findButton(page, "Solo Cy").tap();
  assert.ok((await page.getByRole("alert").boundingBox()).y >= 0, "the error is off screen");
  await page.context().setOffline(false);
  await page.getByRole("alert").waitFor({ state: "hidden" });
  await waitUntilPlaying(page);
  assert.match(await getPlayerProperty(page, "currentSrc"), /stems/);
}

async function checkDownloads({ openLink, createLink }) {
  const page = await openLink((await createLink()).share_path);
  for (const [name, pattern] of [
    ["Download the song as FLAC", /^Our .*song.* - Ann, .*Cy\.flac$/],
    ["Download Ann", /Ann\.flac$/],
  ]) {
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.getByRole("link", { name }).tap(),
    ]);
    assert.match(download.suggestedFilename(), pattern);
    assert.equal(fs.readFileSync(await download.path()).toString("latin1", 0, 4), "fLaC");
  }
}

async function checkUnusableLinks({ openLink, createLink, cluster }) {
  const { share_path: path } = await createLink();
  const page = await openLink(path);
  for (const pattern of [/take=[^&]*/, /token=.*/]) {
    await page.goto(cluster.origin + path.replace(pattern, ""));
    await waitForAlert(page, "link is incomplete");
  }
  await page.goto(cluster.origin + (await createLink({ expires_in_s: 1 })).share_path);
  await waitForAlert(page, "expired");
}

async function checkOtherOrigin({ openPage, createLink, cluster }) {
  const server = http.createServer((request, response) => response.end("An app"));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const page = await openPage(`http://localhost:${server.address().port}`);
  server.close().closeAllConnections();
  const url = cluster.origin + (await createLink()).rendition_path;
  const readRange = async (url) => {
    const response = await fetch(url, { headers: { Range: "bytes=0-9", "If-None-Match": '"x"' } });
    return response.headers.get("Content-Range");
  };
  assert.match(await page.evaluate(readRange, url), /^bytes 0-9\//);
  const image = await fetch(`${cluster.origin}/share/preview.png`);
  assert.deepEqual(
    Buffer.from(await image.arrayBuffer()),
    fs.readFileSync("web/share/preview.png"),
  );
}

async function checkEditing({ openLink, createLink, cluster, takePath }) {
  const link = await createLink({ user_id: "Ann", is_limited_to_mix: true });
  const listener = await openLink(link.share_path);
  assert.equal(await listener.getByRole("button", { name: /Solo/ }).count(), 0);
  const earlierUrl = await getPlayerProperty(listener, "src");
  const ann = await openLink(link.edit_path);
  assert.equal(ann.url(), cluster.origin + link.share_path);
  await ann.reload();
  const cy = await openLink((await createLink({ user_id: "Cy" })).edit_path);
  for (const page of [ann, cy]) await page.getByText("Adjust the mix").tap();
  await cy.getByLabel("Pan of Cy").fill("-1");
  await ann.getByLabel("Volume of the music").fill("-21");
  await ann.getByLabel("Start", { exact: true }).fill("3000");
  await saveScreenshot(ann, "editing");
  await findButton(ann, "Save mix").tap();
  await ann.getByText("Saved.").waitFor();
  await ann.locator("#lyrics .current", { hasText: "The chorus" }).waitFor();

  await findButton(cy, "Save mix").tap();
  await cy.getByText("Someone else has just saved").waitFor();
  await findButton(cy, "Save mix").tap();
  await cy.getByText("Saved.").waitFor();
  const { mix } = await cluster.callApi("GET", `${takePath}/saved-mix`);
  assert.deepEqual([mix.backing_gain_db, mix.trim_start_ms, mix.singers[0].pan], [-120, 3000, -1]);
  const getVersion = async (page) =>
    new URL(await getPlayerProperty(page, "src")).searchParams.get("version");
  await waitUntil(async () => (await getVersion(listener)) === (await getVersion(cy)));
  assert.notEqual(await getPlayerProperty(listener, "src"), earlierUrl);
  assert.ok((await measureBacking(listener)) < 0.001, "the backing is still there");

  await findButton(cy, "Reset all").tap();
  await findButton(cy, "Save mix").tap();
  await waitUntil(async () => (await getPlayerProperty(listener, "src")) === earlierUrl);
}

async function openEditor({ openLink, createLink }, userId) {
  const page = await openLink((await createLink({ user_id: userId })).edit_path);
  await page.getByText("Adjust the mix").tap();
  return page;
}

async function checkConcurrentEdits(fixture) {
  const { cluster, takePath } = fixture;
  const getMix = async () => (await cluster.callApi("GET", `${takePath}/saved-mix`)).mix;
  await cluster.callApi("PUT", `${takePath}/saved-mix`, { fade_out_ms: 700 });
  const [ann, cy] = [await openEditor(fixture, "Ann"), await openEditor(fixture, "Cy")];
  await findButton(ann, "Reset all").tap();
  await ann.getByLabel("Delay of Ann").fill("-40");
  await ann.getByLabel("Pan of Cy").fill("1");
  await cy.getByLabel("Pan of Cy").fill("-0.35");
  await cy.getByLabel("Fade in").fill("2000");
  await findButton(cy, "Save mix").tap();
  await cy.getByText("Saved.").waitFor();

  await findButton(ann, "Save mix").tap();
  await ann.getByText("Their setting is kept instead of yours for: Pan of Cy.").waitFor();
  assert.equal(await ann.getByLabel("Pan of Cy").inputValue(), "-0.35");
  await findButton(ann, "Save mix").tap();
  await ann.getByText("Saved. Everyone").waitFor();
  const { participants } = (await cluster.callApi("GET", takePath)).description;
  assert.deepEqual(await getMix(), {
    fade_in_ms: 2000,
    singers: [
      { member_id: participants[2].member_id, pan: -0.35, passes: [] },
      { member_id: participants[0].member_id, offset_ms: -40, passes: [] },
    ],
  });
  await cy.getByText("The mix has been changed since you saved").waitFor();
  await cluster.callApi("PUT", `${takePath}/saved-mix`, {});
}

async function checkScrollingOverSliders(fixture) {
  const page = await openEditor(fixture, "Ann");
  const session = await page.context().newCDPSession(page);
  // Starts beside the thumb, and moves sideways a little before it follows `direction`.
  const swipeSlider = async (slider, [directionX, directionY]) => {
    await slider.evaluate((input) => input.scrollIntoView({ block: "center" }));
    const box = await slider.boundingBox();
    const [x, y] = [box.x + 0.2 * box.width, box.y + box.height / 2];
    const sendTouch = (type, ...touchPoints) =>
      session.send("Input.dispatchTouchEvent", { type, touchPoints });
    await sendTouch("touchStart", { x, y });
    for (let distance = 0; distance <= 100; distance += 10)
      await sendTouch("touchMove", {
        x: x + 3 + directionX * distance,
        y: y + directionY * distance,
      });
    await sendTouch("touchEnd");
  };
  for (const slider of [page.getByLabel("Delay of Ann"), page.getByLabel("Position")]) {
    const initialValue = await slider.inputValue();
    await swipeSlider(slider, [0.1, -1]);
    await waitUntil(() => page.evaluate(() => scrollY > 0));
    assert.equal(await slider.inputValue(), initialValue);
  }
  assert.ok(await findButton(page, "Save mix").isDisabled());
  assert.equal(await getPlayerProperty(page, "currentTime"), 0);

  await page.reload();
  await page.getByText("Adjust the mix").tap();
  await swipeSlider(page.getByLabel("Delay of Ann"), [1, 0]);
  await page.getByText("Save to hear your changes").waitFor();
}

async function checkSavedPass({ openLink, createLink, cluster, takePath }) {
  const [{ member_id: memberId, ranges }] = (await cluster.callApi("GET", takePath)).stems;
  const { segment } = ranges[0];
  const page = await openLink((await createLink()).share_path);
  await findButton(page, "Solo Ann").tap();
  const passes = [{ segment }, { segment, start_ms: 1015, end_ms: 2500 }];
  await cluster.callApi("PUT", `${takePath}/saved-mix`, {
    singers: [{ member_id: memberId, passes }],
  });
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("link", { name: "Download Ann" }).tap(),
  ]);
  for (const url of [download.url(), await getPlayerProperty(page, "src")]) {
    assert.equal(
      new URL(url).searchParams.get("pass"),
      `${memberId}:${segment}:0-43200,${memberId}:${segment}:1-2.5`,
    );
    assert.ok((await (await fetch(url)).arrayBuffer()).byteLength > 10_000);
  }
  await cluster.callApi("PUT", `${takePath}/saved-mix`, {});
}

async function checkRevokedLink({ openLink, createLink, cluster, takePath }) {
  const link = await createLink({ is_permanent: true });
  const page = await openLink(link.share_path);
  await startPlayback(page);
  await cluster.callApi("POST", `${takePath}/revocations`, { token: link.token });
  await waitForAlert(page, "revoked");
  await saveScreenshot(page, "revoked");
  assert.equal(await getPlayerProperty(page, "readyState"), 0);
  assert.doesNotMatch(await page.content(), /Ann/);
}

async function checkErasedSingers({ openLink, createLink, cluster }) {
  const page = await openLink((await createLink()).share_path);
  await page.route("**/link?*", (route) => route.abort());
  await cluster.callApi("DELETE", `/v1/users/${encodeURIComponent(MARKUP_NAME)}`);
  await findButton(page, `Solo ${MARKUP_NAME}`).tap();
  await page.unroute("**/link?*");
  await findButton(page, `Solo ${MARKUP_NAME}`).waitFor({ state: "detached" });
  await page.locator("#waveform rect").first().waitFor();
  await startPlayback(page);
  await page.getByRole("alert").waitFor({ state: "hidden" });
  const earlierUrl = await getPlayerProperty(page, "currentSrc");
  assert.match(earlierUrl, /rendition/);

  await cluster.callApi("DELETE", "/v1/users/Cy");
  await findButton(page, "Solo Cy").waitFor({ state: "detached" });
  assert.notEqual(await getPlayerProperty(page, "src"), earlierUrl);
  assert.doesNotMatch(await page.content(), /\bCy\b/);
  await waitUntilPlaying(page);
}

async function checkDeletedTake({ openLink, createLink, cluster, takePath }) {
  const page = await openLink((await createLink()).share_path);
  await cluster.callApi("DELETE", takePath);
  await waitForAlert(page, "deleted");
  assert.ok(await page.locator("main").isHidden());
  assert.equal(await getPlayerProperty(page, "readyState"), 0);
}

/** Returns the id of a finished take of at least 6 s, to a stored song. */
async function recordTake(cluster) {
  const backing = `aevalsrc=0.2*sin(2*PI*${BACKING_HZ}*t):s=48000:d=100`;
  await runProgram("ffmpeg", ["-f", "lavfi", "-i", backing, "song.wav"], cluster.processOptions);
  fs.writeFileSync(`${cluster.directory}/song.lrc`, LYRICS);
  const flags = [`--title=${TITLE}`, "--lyrics=song.lrc"];
  const { id, track_hash, frame_count } = await cluster.queryJson(
    "song",
    "add",
    "song.wav",
    ...flags,
  );
  const singers = { Ann: [], [MARKUP_NAME]: [], Cy: [] };
  const take = await cluster.startTake(singers, { id, track_hash, frame_count });
  await waitUntil(
    async () => (await cluster.queryJson("room", "show", take.roomId)).frame_index >= 300,
  );
  return cluster.finishTake(take);
}

test("the share page", async (t) => {
  const cluster = new Cluster();
  const pageErrors = [];
  const browser = await launchChromium({
    browserArguments: ["--autoplay-policy=document-user-activation-required"],
  });
  t.after(async () => {
    await browser.close();
    await cluster.stop();
    assert.deepEqual(pageErrors, []);
  });
  await cluster.start("--coordinators=1");
  const takePath = `/v1/takes/${await recordTake(cluster)}`;
  const createLink = (body = {}) => cluster.callApi("POST", `${takePath}/links`, body);

  async function openPage(url) {
    const page = await (await browser.newContext(PHONE)).newPage();
    page.setDefaultTimeout(60_000);
    page.on("pageerror", (error) => pageErrors.push(error));
    page.on("console", (message) => {
      if (/Content Security Policy/.test(message.text())) pageErrors.push(message.text());
    });
    await page.goto(url);
    return page;
  }

  async function openLink(path) {
    const page = await openPage(cluster.origin + path);
    await waitUntil(() => getPlayerProperty(page, "duration"));
    return page;
  }

  for (const check of [
    checkPlayback,
    checkRepeatedSolo,
    checkRecoveryAfterOutage,
    checkDownloads,
    checkUnusableLinks,
    checkOtherOrigin,
    checkEditing,
    checkConcurrentEdits,
    checkScrollingOverSliders,
    checkSavedPass,
    checkRevokedLink,
    checkErasedSingers,
    checkDeletedTake,
  ]) {
    await t.test(check.name, () => check({ openPage, openLink, createLink, cluster, takePath }));
    for (const context of browser.contexts()) await context.close();
  }
});
