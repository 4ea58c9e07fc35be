// What one browser keeps on the room page through reloads, tabs, other names and new links.
import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../system/cluster.js";
import { BrowserFixture, joinOnRoomPage } from "./fixture.js";

function clickButton(page, name) {
  return page.getByRole("button", { name, exact: true }).click();
}

function waitForText(page, selector, text) {
  return page.locator(selector).filter({ hasText: text, visible: true }).first().waitFor();
}

function getOwnUserId(page) {
  return page
    .locator("#members li")
    .filter({ hasText: "(you", visible: true })
    .getAttribute("data-user-id");
}

async function listShownUserIds(page) {
  return (await page.locator("#guest-id").textContent()).match(/guest-\w+/g);
}

/** A new room with a link for singers, and one browser profile. */
class InvitedRoom {
  static async create(testContext, fixture) {
    const room = new InvitedRoom();
    room.fixture = fixture;
    room.id = (await fixture.cluster.callApi("POST", "/v1/rooms", {})).room_id;
    room.invitation = await room.createInvitation("singer");
    room.profile = await fixture.createProfile();
    room.profile.setDefaultTimeout(60_000);
    const pageErrors = [];
    room.profile.on("weberror", (event) => pageErrors.push(event.error()));
    testContext.after(async () => {
      await room.profile.close();
      assert.deepEqual(pageErrors, []);
    });
    return room;
  }

  callApi(method, path, body) {
    return this.fixture.cluster.callApi(method, `/v1/rooms/${this.id}${path}`, body);
  }

  async createInvitation(role) {
    const invitation = await this.callApi("POST", "/invitations", { role });
    return { ...invitation, url: this.fixture.cluster.origin + invitation.page_path };
  }

  sendCommand(kind, fields) {
    return this.callApi("POST", "/commands", { kind, ...fields });
  }

  async listMembers() {
    return (await this.callApi("GET", "")).members;
  }

  async joinInNewTab(name, { url } = this.invitation) {
    const page = await this.profile.newPage();
    await joinOnRoomPage(page, url, name);
    await page.locator("#stage").waitFor();
    return page;
  }

  /** Returns the id of a take of at least a second, which `page` has shown. */
  async recordTake(page, beforeStop = () => {}) {
    const { sequence } = await this.sendCommand("play");
    await waitForText(page, "#song-state", "Recording");
    await waitUntil(async () => (await this.callApi("GET", "")).frame_index >= 50);
    await beforeStop();
    await this.sendCommand("stop");
    return `${this.id}-${sequence}`;
  }
}

async function checkOwnMuteOutlastsReloadAndUnmuteByHost(room) {
  const firstTab = await room.joinInNewTab("Ana");
  await waitForText(firstTab, "#microphone-state", "Your microphone is on.");
  await firstTab.locator("summary").click();
  await firstTab.getByLabel("correct it by ear").fill("120");
  await clickButton(firstTab, "Mute me");
  const waitForMute = () => waitUntil(async () => (await room.listMembers())[0].is_muted);
  await waitForMute();
  await firstTab.close();

  const page = await room.joinInNewTab("Ana");
  await waitForText(page, "summary", "set by ear");
  assert.equal(await page.locator("#offset-value").textContent(), "120 ms");
  const unmute = { user_id: await getOwnUserId(page), flag: false };
  await room.sendCommand("set_muted", unmute);
  await waitForMute();
  const takeId = await room.recordTake(page, async () => {
    await room.sendCommand("set_muted", unmute);
    await waitForMute();
    await waitForText(page, "#microphone-state", "You are muted");
  });
  const { stems } = await room.fixture.waitForTake(takeId);
  assert.deepEqual(
    stems.filter((stem) => stem.frame_count > 0),
    [],
  );
  await clickButton(page, "Unmute me");
  await waitForText(page, "#microphone-state", "Your microphone is on.");
  await room.recordTake(page, () => waitForText(page, "#microphone-state", "being recorded"));
}

async function checkOwnMuteEndsWithoutCoordinator(room) {
  const page = await room.joinInNewTab("Ana");
  await waitForText(page, "#microphone-state", "Your microphone is on.");
  let commandCount = 0;
  await room.profile.route("**/v1/member/commands", (route) => {
    ++commandCount;
    return route.abort();
  });
  await clickButton(page, "Mute me");
  await waitUntil(() => commandCount > 0);
  await clickButton(page, "Unmute me");
  await waitForText(page, "#microphone-state", "Your microphone is on.");
}

async function checkMuteByHostOutlastsAnotherName(room) {
  const firstTab = await room.joinInNewTab("Ana");
  const userId = await getOwnUserId(firstTab);
  await room.sendCommand("set_muted", { user_id: userId, flag: true });
  const page = await room.joinInNewTab("Bea");
  const secondUserId = await getOwnUserId(page);
  assert.deepEqual(
    (await room.listMembers()).map((member) => [member.user_id, member.name, member.is_muted]),
    [
      [userId, "Ana", true],
      [secondUserId, "Bea", true],
    ],
  );
  await firstTab.close();
  await waitForText(page, "#guest-id", `${userId} (Ana)`);
  await clickButton(page, "Unmute me");
  await waitForText(page, "[role=alert]", "The host has muted you.");
  await room.sendCommand("set_muted", { user_id: secondUserId, flag: false });
  await waitForText(page, "#microphone-state", "Your microphone is on.");
  assert.ok(await page.locator("[role=alert]").isHidden());
}

async function checkTabsKeepEachOthersIdsAndLinks(room) {
  const staleTab = await room.joinInNewTab("Ana");
  const anaId = await getOwnUserId(staleTab);
  const secondTab = await room.joinInNewTab("Ana");
  await waitForText(staleTab, "[role=alert]", "from another tab");
  await room.recordTake(secondTab);
  await secondTab.locator("#take-list li").waitFor();
  await secondTab.close();
  await clickButton(staleTab, "Join again");
  assert.equal(await getOwnUserId(staleTab), anaId);

  const benTab = await room.joinInNewTab("Ben");
  const benId = await getOwnUserId(benTab);
  await benTab.close();
  await room.recordTake(staleTab);
  await staleTab.close();
  const page = await room.joinInNewTab("Ben");
  assert.equal(await getOwnUserId(page), benId);
  assert.deepEqual(await listShownUserIds(page), [anaId, benId]);
  await waitForText(page, "#take-list li", "1. ");
}

async function checkNewLinkKeepsIdAndRecordings(room) {
  const firstTab = await room.joinInNewTab("Ana");
  const userId = await getOwnUserId(firstTab);
  // The link of this take is still to be requested.
  await room.recordTake(firstTab, () => firstTab.close());
  await room.sendCommand("revoke_invitation", { invitation_id: room.invitation.invitation_id });
  const page = await room.profile.newPage();
  await page.goto((await room.createInvitation("singer")).url);
  await waitUntil(async () => (await page.getByLabel("Your name").inputValue()) === "Ana");
  await clickButton(page, "Continue");
  await clickButton(page, "Join the room");
  assert.equal(await getOwnUserId(page), userId);
  await page.getByRole("link", { name: "Mix, listen and share" }).waitFor();
}

async function checkSeatOutlastsRevokedLink(room) {
  const firstTab = await room.joinInNewTab("Ana");
  const userId = await getOwnUserId(firstTab);
  await room.sendCommand("revoke_invitation", { invitation_id: room.invitation.invitation_id });
  const page = await room.joinInNewTab("Ana");
  assert.equal(await getOwnUserId(page), userId);
}

async function checkVisitOfEarlierReleaseIsContinued(room) {
  const { token, url } = room.invitation;
  const response = await fetch(`${room.fixture.cluster.origin}/v1/invitation/guests`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify({ name: "Ana" }),
  });
  const guest = await response.json();
  const namesByUserId = { "guest-0": "Al", [guest.user_id]: "Ana" };
  const takes = [{ takeId: `${room.id}-2`, title: "Old song", sharePath: "/share/" }];
  const visit = JSON.stringify({ role: "singer", name: "Ana", guest, namesByUserId, takes });
  const firstTab = await room.profile.newPage();
  await firstTab.goto(url);
  await firstTab.evaluate(
    (entry) => localStorage.setItem(...entry),
    [`cuckoo-visit-2:${token}`, visit],
  );
  const page = await room.joinInNewTab("Ana");
  assert.equal(await getOwnUserId(page), guest.user_id);
  assert.deepEqual(await listShownUserIds(page), Object.keys(namesByUserId));
  await waitForText(page, "#take-list", "Old song");
}

/** The room refuses a ticket that is older than a run that it has dropped. */
async function checkEveryJoinHasNewTicket(room) {
  const bearers = [];
  room.profile.on("request", (request) => {
    if (request.url().endsWith("/member/room")) bearers.push(request.headers().authorization);
  });
  const page = await room.joinInNewTab("Ana");
  const userId = await getOwnUserId(page);
  await waitUntil(() => bearers.length > 0);
  await clickButton(page, "Leave");
  await clickButton(page, "Join again");
  assert.equal(await getOwnUserId(page), userId);
  await waitUntil(() => new Set(bearers).size === 2);
}

async function checkHostControls(room) {
  const page = await room.joinInNewTab("Ana", await room.createInvitation("host"));
  await room.sendCommand("set_song", { song: { id: "song", frame_count: 9000 } });
  await page.getByLabel("Song position").waitFor();
  await page.getByLabel("Song position").evaluate((slider) => {
    for (let stepIndex = 1; stepIndex <= 40; ++stepIndex) {
      slider.value = 1000 * stepIndex;
      for (const type of ["input", "change"]) slider.dispatchEvent(new Event(type));
    }
  });
  await waitUntil(async () => (await room.callApi("GET", "")).frame_index === 2000);
  assert.ok(await page.locator("[role=alert]").isHidden());

  const getGuestUrl = () => page.getByLabel("Guest link").inputValue();
  await clickButton(page, "Replace link");
  await clickButton(page, "Cancel");
  await clickButton(page, "Replace link");
  assert.equal(await getGuestUrl(), room.invitation.url);
  await clickButton(page, "Replace it");
  await waitUntil(async () => (await getGuestUrl()) !== room.invitation.url);
}

test("guests on the room page", async (t) => {
  const fixture = await BrowserFixture.start(t);
  for (const check of [
    checkOwnMuteOutlastsReloadAndUnmuteByHost,
    checkOwnMuteEndsWithoutCoordinator,
    checkMuteByHostOutlastsAnotherName,
    checkTabsKeepEachOthersIdsAndLinks,
    checkNewLinkKeepsIdAndRecordings,
    checkSeatOutlastsRevokedLink,
    checkVisitOfEarlierReleaseIsContinued,
    checkEveryJoinHasNewTicket,
    checkHostControls,
  ])
    await t.test(check.name, async (t) => check(await InvitedRoom.create(t, fixture)));
});
