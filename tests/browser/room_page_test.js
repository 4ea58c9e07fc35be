// The room page, as phones on the network of `cuckoo up --lan` reach it.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";

import { BUILD_DIRECTORY, Cluster, runProgram, waitUntil } from "../system/cluster.js";
import { launchChromium } from "./browsers.js";

const LAN_IP = "192.168.77.1";
const PHONE = { viewport: { width: 390, height: 844 }, isMobile: true, hasTouch: true };
const MARKUP_NAME = "<img src=x>Bo";
const LYRICS = "[00:00.00]First <b>line</b>\r\n[01:00.00][02:00.00]Chorus\r\n[01:02.00]Verse";
/** If set, the test leaves screenshots there. */
const { SCREENSHOT_DIRECTORY } = process.env;

/** One browser profile. */
class Phone {
  constructor(page) {
    this.page = page;
  }

  clickButton(name) {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  waitForText(text, selector = "main") {
    return this.page.locator(selector).filter({ hasText: text, visible: true }).first().waitFor();
  }

  async enterName(name) {
    await this.page.getByLabel("Your name").fill(name);
    await this.clickButton("Continue");
  }

  async requestSeat(name) {
    await this.enterName(name);
    await this.waitForText("Your microphone works.");
    await this.saveScreenshot("microphone");
    await this.clickButton("Join the room");
  }

  async saveScreenshot(name) {
    const path = `${SCREENSHOT_DIRECTORY}/${name}.png`;
    if (SCREENSHOT_DIRECTORY) await this.page.screenshot({ path, fullPage: true });
  }
}

/** Runs in a page, and defines `getOutputLevelDb(frequencyHz)` for what it plays, and `decodedTrack`. */
function tapAudio() {
  const { decodeAudioData } = BaseAudioContext.prototype;
  BaseAudioContext.prototype.decodeAudioData = async function (bytes) {
    return (window.decodedTrack = await decodeAudioData.call(this, bytes));
  };
  const { connect } = AudioNode.prototype;
  AudioNode.prototype.connect = function (destination, ...rest) {
    if (destination instanceof AudioDestinationNode) {
      const analyser = connect.call(
        this,
        new AnalyserNode(this.context, { smoothingTimeConstant: 0 }),
      );
      window.getOutputLevelDb = (frequencyHz) => {
        const levelsDb = new Float32Array(analyser.frequencyBinCount);
        analyser.getFloatFrequencyData(levelsDb);
        return levelsDb[Math.round((frequencyHz * analyser.fftSize) / this.context.sampleRate)];
      };
    }
    return connect.call(this, destination, ...rest);
  };
}

function setFirewall(rules) {
  const chain = `chain input { type filter hook input priority 0; ${rules} }`;
  return runProgram("nft", [
    `table inet page; delete table inet page; table inet page { ${chain}; }`,
  ]);
}

test("friends sing from invitation links", async (t) => {
  const interfaces = fs.readFileSync("/proc/net/dev", "utf8");
  assert.doesNotMatch(interfaces, /^ *(eth|en|wl)/m, "run this with scripts/test-browser");
  await runProgram("ip", ["address", "add", `${LAN_IP}/24`, "dev", "lo"]);
  const cluster = new Cluster();
  const pageErrors = [];
  const browser = await launchChromium({
    // As on a phone, audio starts only after a tap.
    browserArguments: ["--autoplay-policy=document-user-activation-required"],
  });
  t.after(async () => {
    await browser.close();
    await cluster.stop();
    assert.deepEqual(pageErrors, []);
  });

  async function openLink(url, permissions = ["microphone"]) {
    const page = await (await browser.newContext({ ...PHONE, permissions })).newPage();
    await page.addInitScript(tapAudio);
    page.setDefaultTimeout(60_000);
    // The certificate is the cluster's own, so a guest first continues past a warning.
    await assert.rejects(page.goto(url), /ERR_CERT_AUTHORITY_INVALID/);
    await page.locator("#details-button").click();
    page.on("pageerror", (error) => pageErrors.push(error));
    page.on("console", (message) => {
      if (/Content Security Policy/.test(message.text())) pageErrors.push(message.text());
    });
    await page.locator("#proceed-link").click();
    return new Phone(page);
  }

  await cluster.start(`--lan-ip=${LAN_IP}`, "--coordinators=1");
  await runProgram(
    "ffmpeg",
    ["-f", "lavfi", "-i", "aevalsrc=sin(2*PI*3000*t)/8+sin(200*t*t)/8:s=44100:d=180", "song.mp3"],
    cluster.processOptions,
  );
  fs.writeFileSync(`${cluster.directory}/song.lrc`, `\ufeff${LYRICS}`, "utf16le");
  await cluster.runCommand(
    "song",
    "add",
    "song.mp3",
    "--title=Our <i>song</i>",
    "--lyrics=song.lrc",
  );
  const roomId = (await cluster.queryJson("room", "create", "--seats=2", "--only-hosts-command"))
    .room_id;
  const invite = async (...flags) =>
    (await cluster.queryJson("room", "invite", roomId, ...flags)).links.map(({ url }) => url);
  const [expiringUrl] = await invite("--role=listener", "--expires-in-s=5");
  const [hostUrl, guestUrl] = await invite();
  const [host, guest] = await Promise.all([openLink(hostUrl), openLink(guestUrl)]);

  await t.test("a host and a guest join, and load the song", async () => {
    await guest.waitForText("You're invited", "#name-form");
    await guest.saveScreenshot("name");
    await Promise.all([host.requestSeat("Ana"), guest.requestSeat(MARKUP_NAME)]);
    await host.page.getByLabel("Song", { exact: true }).selectOption({ label: "Our <i>song</i>" });
    await host.waitForText(new RegExp(`${MARKUP_NAME}\\s*Ready · \\w+ link`), "li");
    await guest.waitForText("Everyone is ready.");
    await waitUntil(
      async () => (await host.page.getByLabel("Guest link").inputValue()) === guestUrl,
    );
    assert.deepEqual(await guest.page.getByRole("button").allTextContents(), ["Leave", "Mute me"]);
    await host.saveScreenshot("host-ready");
  });

  await t.test("the browser decodes the track to a native client's samples", async () => {
    const { buffer, byteOffset, length } = execFileSync(`${BUILD_DIRECTORY}/bin/cuckoo-decode`, {
      stdio: [fs.openSync(`${cluster.directory}/song.mp3`)],
      maxBuffer: Infinity,
    });
    const expected = new Float32Array(buffer, byteOffset, length / 4);
    const track = await guest.page.evaluate(() => ({
      length: window.decodedTrack.length,
      samples: [...window.decodedTrack.getChannelData(0).subarray(0, 48000)],
    }));
    assert.equal(track.length, expected.length);
    assert.ok(track.samples.every((sample, index) => Math.abs(sample - expected[index]) < 1e-4));
  });

  await t.test("a full room, a denied microphone and a bad link get plain messages", async () => {
    const visitor = await openLink(guestUrl, []);
    await visitor.enterName("Cy");
    await visitor.waitForText("The microphone is blocked.", "[role=alert]");
    await visitor.saveScreenshot("denied");
    await visitor.page.context().grantPermissions(["microphone"]);
    await visitor.requestSeat("Cy");
    await visitor.waitForText("The room is full.", "[role=alert]");
    await waitUntil(
      async () => (await cluster.queryJson("room", "invitations", roomId)).invitations.length === 2,
    );
    await visitor.page.goto(expiringUrl);
    await visitor.waitForText("This link has expired.", "[role=alert]");
    await visitor.page.goto(guestUrl.slice(0, -5));
    await visitor.waitForText("This link is not valid.", "[role=alert]");
    await visitor.page.context().close();
  });

  await t.test("lyrics follow the song through a pause and a seek", async () => {
    await host.clickButton("Play");
    await guest.waitForText("First <b>line</b>", "#lyrics .current");
    await host.waitForText(new RegExp(`${MARKUP_NAME}\\s*Singing`), "li");
    await host.clickButton("Pause");
    await host.page.getByLabel("Song position").fill("61000");
    await guest.waitForText("1:01", "#elapsed");
    await guest.waitForText("Chorus", "#lyrics .current");
    await host.clickButton("Play");
    await guest.waitForText("Verse", "#lyrics .current");
    await waitUntil(() => guest.page.evaluate(() => window.getOutputLevelDb(3000) > -45));
    await Promise.all([host.saveScreenshot("host-singing"), guest.saveScreenshot("guest-singing")]);
  });

  await t.test("a singer corrects the timing by ear", async () => {
    await guest.page.locator("summary").click();
    await guest.page.getByLabel("correct it by ear").fill("40");
    await guest.waitForText("set by ear", "summary");
    await guest.waitForText("40 ms", "#offset-value");
  });

  await t.test("a lost connection is shown until WebSocket restores it", async () => {
    const browserPorts = [0, 1, 2].map(
      (index) => new URL(cluster.readSetting(`mixer-${index}`, "websocket_url")).port,
    );
    const dropUdp = `udp dport { ${browserPorts} } drop;`;
    await setFirewall(`${dropUdp} tcp dport { ${browserPorts}, ${new URL(hostUrl).port} } drop;`);
    await guest.waitForText("The connection is lost.", "#connection");
    await guest.saveScreenshot("lost");
    await setFirewall(dropUdp);
    for (const { page } of [host, guest])
      await page.locator("#connection").waitFor({ state: "hidden" });
  });

  await t.test("everyone gets the link to the complete take", async () => {
    await host.clickButton("Stop");
    const [{ take_id: takeId }] = await cluster.queryJson("take", "list", roomId);
    await waitUntil(async () => (await cluster.queryJson("take", "show", takeId)).is_complete);
    for (const phone of [host, guest]) await phone.waitForText("Our <i>song</i>", "#takes");
    const pendingTab = guest.page.context().waitForEvent("page");
    await guest.page.getByRole("link", { name: "Mix, listen and share" }).click();
    const share = new Phone(await pendingTab);
    for (const name of ["Ana", MARKUP_NAME]) await share.waitForText(name);
    await share.page.getByText("Adjust the mix").click();
    await share.waitForText(`${MARKUP_NAME} (you)`, "legend");
    await share.page.close();
  });

  await t.test("a reload keeps the guest's seat and links", async () => {
    await guest.page.reload();
    await guest.requestSeat(MARKUP_NAME);
    await guest.waitForText(/Ana.*Ready/, "li");
    await guest.waitForText("Our <i>song</i>", "#takes");
  });

  await t.test("a guest who returns after a removal sees both ids for an erasure", async () => {
    const getUserId = () =>
      guest.page.locator("#members li", { hasText: "(you)" }).getAttribute("data-user-id");
    const firstUserId = await getUserId();
    await host.clickButton("Remove");
    await host.clickButton("Only remove");
    await guest.clickButton("Join again");
    await guest.waitForText("Mute me", "#stage");
    const userIds = [firstUserId, await getUserId()];
    assert.notEqual(...userIds);
    await host.page.locator(`[data-user-id="${userIds[1]}"]`).waitFor();
    const text = await guest.page.locator("#guest-id").textContent();
    assert.deepEqual(text.match(/guest-\w+/g), userIds);
  });

  await t.test("the host mutes the guest, and removes the guest with the link", async () => {
    await host.clickButton("Mute");
    await guest.clickButton("Unmute me");
    await guest.waitForText("The host has muted you.", "[role=alert]");
    await host.clickButton("Remove");
    await host.saveScreenshot("removal");
    await host.clickButton("Remove and revoke the link");
    await guest.waitForText("You were removed from the room.", "[role=alert]");
    await guest.saveScreenshot("removed");
    await guest.clickButton("Join again");
    await guest.waitForText("This link no longer works.", "[role=alert]");
    await guest.page.reload();
    await guest.waitForText(/guest-\w+/, "#guest-id");
    await host.clickButton("New link");
    await guest.page.goto(await waitUntil(() => host.page.getByLabel("Guest link").inputValue()));
    await guest.waitForText("You're invited", "#name-form");
    await host.clickButton("Leave");
    await host.waitForText("You have left the room");
  });
});
