import assert from "node:assert/strict";
import { test } from "node:test";

import { launchBrowser, signIn } from "./browser.js";
import { BUILD_DIRECTORY, Cluster, waitUntil } from "./cluster.js";

const MARKUP_NAME = "<img src=x onerror=alert(1)>";

function saveScreenshot(page, name) {
  return page.screenshot({ path: `${BUILD_DIRECTORY}/screenshots/${name}.png`, fullPage: true });
}

function findMemberRow(page, name) {
  return page.locator("table", { hasText: "Round trip" }).locator("tr", { hasText: name });
}

async function checkSignIn({ page, cluster }) {
  await page.goto(cluster.origin);
  for (const apiKey of ["wrong", "誤り"]) {
    await signIn(page, apiKey);
    await page.getByText("rejected this API key").waitFor();
    assert.ok(await page.locator("nav").isHidden());
  }
  await page.route("**/v1/status", (route) => route.abort());
  await signIn(page, "unverified");
  await page.getByText("does not respond").waitFor();
  assert.ok(await page.locator("nav").isHidden());
  await page.unrouteAll();
  await signIn(page, cluster.apiKey);
  await page.getByText("mixer-2").waitFor();
  assert.equal(await page.locator(".node").count(), 9);
  await page.getByText("GB free").nth(2).waitFor();
}

async function checkLiveRoom({ page, take }) {
  await page.getByRole("link", { name: "Rooms" }).click();
  await page.getByText(MARKUP_NAME).first().waitFor();
  const linkCell = page.locator("td", {
    has: page.locator(".badge.bad", { hasText: /link loss/ }),
  });
  await linkCell.filter({ hasText: /(山田|Listener) and [2-3] more/ }).waitFor();
  await saveScreenshot(page, "rooms");
  await page.getByRole("link", { name: take.roomId }).click();
  const findRow = (name) => findMemberRow(page, name);
  await findRow("山田")
    .locator(".badge.bad", { hasText: /link loss/ })
    .waitFor();
  await findRow("Listener").locator(".badge.bad", { hasText: "downlink loss" }).waitFor();
  await findRow(MARKUP_NAME).locator(".badge", { hasText: "high delay" }).waitFor();
  await findRow("Ann").locator(".badge.good").waitFor();
  assert.equal(await page.locator("#view img").count(), 0);
  await saveScreenshot(page, "room");
}

/** The member's counters show a bad past, and no concealed frame since the page opened. */
async function checkPastLossIsNotShown({ page, cluster, take }) {
  const room = await cluster.queryJson("room", "show", take.roomId);
  const { link } = room.members[0];
  Object.assign(link, { concealed_frames: 5000, playout_concealed_frames: 5000 });
  await page.route(`**/v1/rooms/${take.roomId}`, (route) => {
    link.mixed_frames += 50;
    return route.fulfill({ json: { ...room, members: [room.members[0]] } });
  });
  await page.reload();
  const badge = findMemberRow(page, "Ann").locator(".badge");
  assert.equal(await badge.filter({ hasNotText: "measuring" }).textContent(), "good");
  await page.unrouteAll();
}

/** Both links are red, and the later member's is far worse. */
async function checkWorstLink({ page, cluster, take }) {
  const room = await cluster.queryJson("room", "show", take.roomId);
  const [delayed, lossy] = room.members.map((member) => ({ ...member, is_connected: true }));
  delayed.link.round_trip_us = 250_000;
  await page.route(`**/v1/rooms/${take.roomId}`, (route) => {
    delayed.link.mixed_frames += 100;
    lossy.link.mixed_frames += 45;
    lossy.link.concealed_frames += 55;
    return route.fulfill({ json: { ...room, members: [delayed, lossy] } });
  });
  await page.getByRole("link", { name: "Rooms" }).click();
  await page.locator("td", { hasText: "uplink loss 山田 and 1 more" }).waitFor();
  await page.unrouteAll();
}

async function findPid(cluster, nodeId) {
  return (await cluster.queryJson("status")).nodes.find((node) => node.id === nodeId).pid;
}

function findNodeBadge(page, nodeId) {
  return page.locator(".node", { hasText: nodeId }).locator(".badge.bad");
}

async function checkFrozenCoordinator({ page, cluster, openPage }) {
  await page.getByRole("link", { name: "Cluster" }).click();
  const otherPage = await openPage();
  await otherPage.goto(`http://${cluster.readSetting("coordinator-1", "api_listen")}`);
  await signIn(otherPage, cluster.apiKey);
  await otherPage.getByText("mixer-2").waitFor();
  const pid = await findPid(cluster, "coordinator-0");
  process.kill(pid, "SIGSTOP");
  try {
    await page.getByText("Not up to date").waitFor({ timeout: 10_000 });
    await findNodeBadge(otherPage, "coordinator-0").waitFor({ timeout: 10_000 });
    await saveScreenshot(page, "frozen");
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await page.getByText("Not up to date").waitFor({ state: "hidden" });
  await findNodeBadge(otherPage, "coordinator-0").waitFor({ state: "hidden" });
  await otherPage.close();
}

async function checkFailover({ page, cluster, take }) {
  await page.getByRole("link", { name: "Cluster" }).click();
  const { primary } = await cluster.queryJson("room", "show", take.roomId);
  process.kill(await findPid(cluster, primary), "SIGKILL");
  await findNodeBadge(page, primary).getByText("down").waitFor();
  await page.reload();
  await page.getByText(`1 node down or unreachable: ${primary}`).waitFor();
  await page.locator(".statistic", { hasText: /^Nodes up8of 9/ }).waitFor();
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
  await page.locator("#waveform rect").first().waitFor();
  assert.deepEqual(await page.locator("#singers bdi").allTextContents(), [
    "Ann",
    "山田",
    MARKUP_NAME,
  ]);
  const player = page.locator("audio");
  const getProperty = (name) => player.evaluate((audio, key) => audio[key], name);
  const duration = await waitUntil(() => getProperty("duration"));
  await page.getByLabel("Position").click();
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

async function checkTakeOfClosedRoom({ page, cluster, take }) {
  const [{ take_id: takeId }] = await cluster.queryJson("take", "list", take.roomId);
  const { description } = await cluster.queryJson("take", "show", takeId);
  await cluster.runCommand("room", "close", take.roomId);
  await page.goto(cluster.origin);
  const search = async (id, heading) => {
    await page.getByLabel("User, take or room id").fill(id);
    await page.keyboard.press("Enter");
    await page.getByRole("heading", { name: heading }).waitFor();
  };
  await search(description.participants[2].user_id, "User");
  await saveScreenshot(page, "user");
  await page.getByRole("link", { name: takeId }).click();
  const readCells = async (name) => {
    const row = findMemberRow(page, name);
    await row.locator(".badge").first().waitFor();
    const [, link, ...figures] = await row.locator("td").allTextContents();
    const [lagMs, roundTripMs, lost, late, downlink, gapMs] = figures.map(parseFloat);
    return { link, lagMs, roundTripMs, lost, late, downlink, gapMs };
  };
  await page.getByRole("heading", { name: "Live" }).waitFor();
  const [near, lossy, far] = await Promise.all(["Ann", "山田", MARKUP_NAME].map(readCells));
  assert.match(lossy.link, /link loss/);
  assert.ok(lossy.lost > near.lost + 3 && lossy.downlink > near.downlink, JSON.stringify(lossy));
  assert.equal(lossy.gapMs, description.participants[1].link.longest_gap_ms);
  // Each hears the other after both one-way delays and a frame, at the earliest.
  assert.ok(far.roundTripMs >= 190 && Math.min(near.lagMs, far.lagMs) >= 10 + 95 + 20);
  const listener = await readCells(`Member ${description.listeners[0].member_id}`);
  assert.match(listener.link, /downlink loss/);
  assert.equal(await page.locator("#view img").count(), 0);
  await saveScreenshot(page, "take");

  await search(take.roomId, "Room");
  await page.getByText("not open").waitFor();
  await page.getByRole("link", { name: takeId }).waitFor();
  await search(takeId, "Live");
  await search(`${take.roomId}-999`, "-999");
  await page.getByRole("link", { name: "Find a user with this id" }).click();
  await page.getByText("No finished take has a singer with this user id.").waitFor();
}

/** The singer was muted for 50 s of 55 s, in a take whose start is unknown. */
async function checkTakeOfMutedSinger({ page, cluster, take }) {
  const [{ take_id: takeId }] = await cluster.queryJson("take", "list", take.roomId);
  const json = await cluster.callApi("GET", `/v1/takes/${takeId}`);
  const { link } = json.description.participants[0];
  assert.ok(link.frame_count > 0);
  Object.assign(link, { mixed_frames: 250, concealed_frames: 0, round_trip_us: 20_000 });
  Object.assign(link, { playout_concealed_frames: 22, frame_count: 2750 });
  json.description.started_unix_ms = 0;
  await page.route(`**/v1/takes/${takeId}`, (route) => route.fulfill({ json }));
  await page.goto(`${cluster.origin}/#take=${takeId}`);
  await findMemberRow(page, "Ann").filter({ hasText: "0.8%" }).locator(".badge.good").waitFor();
  await page.locator(".statistic", { hasText: /^Startedunknown/ }).waitFor();
  await page.unrouteAll();
}

async function checkSongTitle({ page, cluster }) {
  await cluster.runCommand("song", "add", "voice-0.wav", "--title=Our song");
  const [{ id }] = (await cluster.callApi("GET", "/v1/songs")).songs;
  const { room_id: roomId } = await cluster.queryJson("room", "create", "--seats=2");
  await cluster.callApi("POST", `/v1/rooms/${roomId}/commands`, { kind: "set_song", song: { id } });
  await page.goto(`${cluster.origin}/#room=${roomId}`);
  await page.locator(".statistic", { hasText: "Our song" }).waitFor();
}

async function checkSearchForDotSegment({ page }) {
  await page.getByLabel("User, take or room id").fill("..");
  await page.keyboard.press("Enter");
  await page.getByText("A browser cannot request the id").waitFor();
  assert.equal(await page.locator("#view tr").count(), 0);
}

async function checkFullCluster({ page, cluster }) {
  await page.goto(cluster.origin);
  const isRefused = (error) => /no_capacity|free seats|capacity/.test(error.stderr);
  await waitUntil(() => cluster.runCommand("room", "create").then(() => false, isRefused));
  await page.getByText("New rooms are refused: the cluster is full").waitFor();
  await waitUntil(async () => /cluster is full/.test((await cluster.runCommand("status")).stdout));
}

async function checkLossOfAllMixers({ page, cluster }) {
  const [{ room_id: roomId }] = await cluster.queryJson("room", "list");
  const { nodes, takeover_count: takeoverCount } = await cluster.queryJson("status");
  const mixers = nodes.filter((node) => node.role === "mixer");
  for (const { pid, state } of mixers) if (state !== "down") process.kill(pid, "SIGKILL");
  for (const { id } of mixers) await findNodeBadge(page, id).getByText("down").waitFor();
  await page.getByText(/rooms without a mixer that answers/).waitFor();
  await saveScreenshot(page, "no-mixers");
  assert.ok((await cluster.queryJson("status")).takeover_count >= takeoverCount);
  assert.match((await cluster.runCommand("status")).stdout, /mixer-0 +- +down[^]*nodes up: 6 of 9/);

  await cluster.runCommand("node", "retire", "mixer-0");
  await page.locator(".statistic", { hasText: /^Nodes up6of 8/ }).waitFor();
  await assert.rejects(cluster.runCommand("node", "retire", "store-0"), /is not down/);

  await page.getByRole("link", { name: "Rooms" }).click();
  await page.locator("tbody tr").first().waitFor();
  assert.deepEqual(
    new Set(await page.locator("tbody .badge").allTextContents()),
    new Set(["unreachable"]),
  );
  await page.goto(`${cluster.origin}/#room=${roomId}`);
  await page.locator(".title .badge.bad", { hasText: "unreachable" }).waitFor();
  await saveScreenshot(page, "unreachable-room");
}

test("the console on a real cluster", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  const { openPage, pageErrors } = await launchBrowser(t);

  await cluster.start();
  const take = await cluster.startTake({
    Ann: ["--delay-ms=10"],
    山田: ["--delay-ms=25", "--loss-percent=30"],
    [MARKUP_NAME]: ["--delay-ms=95"],
  });
  const listenerOptions = ["--name=Listener", "--output=heard.wav", "--loss-percent=28"];
  cluster.runCommand("listen", take.roomId, ...listenerOptions).catch(() => {});
  const context = { page: await openPage(), cluster, take, openPage };
  const checks = [
    checkSignIn,
    checkLiveRoom,
    checkPastLossIsNotShown,
    checkWorstLink,
    checkFrozenCoordinator,
    checkPaging,
    checkFailover,
    checkSharePage,
    checkTakeOfClosedRoom,
    checkTakeOfMutedSinger,
    checkSearchForDotSegment,
    checkSongTitle,
    checkFullCluster,
    checkLossOfAllMixers,
  ];
  for (const check of checks) await t.test(check.name, () => check(context));
  assert.deepEqual(pageErrors, []);
});
