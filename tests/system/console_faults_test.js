import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { launchBrowser, signIn } from "./browser.js";
import { Cluster } from "./cluster.js";

/** Ends the enclosing isolate, and then reverses the text that follows. */
const OVERRIDING_NAME = "Eve\u2069\u202e";

async function checkNameDoesNotReorderOthers({ page }) {
  await page.getByRole("link", { name: "Rooms" }).click();
  await page.getByText("Bo", { exact: true }).first().waitFor();
  const offsets = await page
    .locator("td:nth-child(5) bdi")
    .evaluateAll((names) => names.map((name) => name.getBoundingClientRect().right));
  assert.ok(offsets[0] < offsets[1] && offsets[1] < offsets[2], String(offsets));
}

async function checkMistypedRoomId({ page, cluster }) {
  let requestCount = 0;
  page.on("request", (request) => (requestCount += request.url().endsWith("/rooms/party")));
  await page.goto(`${cluster.origin}/#room=party`);
  assert.match(await page.getByRole("alert").textContent(), /^room id/i);
  await setTimeout(2500);
  assert.equal(requestCount, 1);
}

async function checkProxyError({ page }) {
  await page.route("**/v1/status", (route) =>
    route.fulfill({ status: 502, body: "<h1>Bad Gateway</h1>" }),
  );
  await page.getByText(/Not up to date: .*status 502/).waitFor();
  await page.unrouteAll();
  await page.getByRole("alert").waitFor({ state: "hidden" });
}

async function checkClosedRoom({ page, cluster, take }) {
  await page.goto(`${cluster.origin}/#room=${take.roomId}`);
  await page.locator("tr", { hasText: "Ann" }).first().waitFor();
  // The room's take waits 20 s for this singer.
  take.singers[0].catch(() => {});
  take.singers[0].child.kill("SIGKILL");
  await cluster.runCommand("room", "close", take.roomId);
  await page.locator(".title .badge", { hasText: "closed" }).waitFor();
  const badges = page.locator("table", { hasText: "Round trip" }).locator(".badge");
  assert.deepEqual(new Set(await badges.allTextContents()), new Set(["room closed"]));
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.locator(".statistic", { hasText: /^Rooms0/ }).waitFor();
  await page.getByRole("link", { name: "Rooms" }).click();
  await page.getByText("No rooms on this page").waitFor();
  assert.ok((await cluster.queryJson("room", "show", take.roomId)).is_closed);
}

async function checkLossOfEtcdQuorum({ page, cluster }) {
  const { room_id: roomId } = await cluster.queryJson("room", "create");
  await page.getByRole("link", { name: "Rooms" }).click();
  await page.getByText(roomId).waitFor();
  for (const id of ["etcd-0", "etcd-1"]) process.kill(cluster.findChildPid(id), "SIGSTOP");
  await page.getByText("Not up to date").waitFor();
  await page.locator(".stale").getByText(roomId).waitFor();
}

async function checkRestartWithoutEtcd({ page, cluster }) {
  process.kill(cluster.findChildPid("coordinator-0"), "SIGKILL");
  await page.getByText("The coordinator does not respond").waitFor();
  cluster.runCommand("coordinator", "--config=data/coordinator-0/node.toml").catch(() => {});
  await page.getByText("The coordinator does not respond").waitFor({ state: "hidden" });
  await page.getByText("Not up to date").waitFor();
  assert.deepEqual(
    new Set(await page.locator(".statistic strong").allTextContents()),
    new Set(["unknown"]),
  );
  assert.equal(await page.locator(".node:not(.stale *)").count(), 0);
}

test("the console during faults", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  const { openPage, pageErrors } = await launchBrowser(t);
  await cluster.start();
  const take = await cluster.startTake({ [OVERRIDING_NAME]: [], Ann: [], Bo: [] });
  const checks = [
    checkNameDoesNotReorderOthers,
    checkMistypedRoomId,
    checkProxyError,
    checkClosedRoom,
    checkLossOfEtcdQuorum,
    checkRestartWithoutEtcd,
  ];
  for (const check of checks) {
    const page = await openPage();
    await page.goto(cluster.origin);
    await signIn(page, cluster.apiKey);
    await page.getByText("Capacity used").waitFor();
    await t.test(check.name, () => check({ page, cluster, take }));
    await page.close();
  }
  assert.deepEqual(pageErrors, []);
});
