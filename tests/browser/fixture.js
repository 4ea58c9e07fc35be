import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";

import { Cluster, runProgram, waitUntil } from "../system/cluster.js";
import { launchChromium } from "./browsers.js";

const PACKAGE_FILE = path.resolve("build/browser/cuckoo-stage-client.tgz");
const MIXER_IDS = ["mixer-0", "mixer-1", "mixer-2"];

/** Installs the packed package in an empty project in `directory`. */
async function createProject(directory) {
  fs.mkdirSync(directory);
  fs.writeFileSync(`${directory}/package.json`, '{"private": true, "type": "module"}');
  await runProgram("npm", ["install", "--offline", "--no-audit", PACKAGE_FILE], { cwd: directory });
  for (const name of ["page.js", "noise_track.js"]) {
    fs.copyFileSync(`tests/browser/${name}`, `${directory}/${name}`);
  }
  fs.writeFileSync(`${directory}/favicon.ico`, "");
  fs.writeFileSync(`${directory}/index.html`, '<script type="module" src="page.js"></script>');
}

/** The query "?not-isolated" omits the headers for cross-origin isolation. */
async function serveDirectory(directory) {
  const server = http.createServer((request, response) => {
    const { pathname, search } = new URL(request.url, "http://localhost");
    if (!fs.existsSync(directory + pathname)) return response.writeHead(404).end();
    if (search !== "?not-isolated") {
      response.setHeader("Cross-Origin-Opener-Policy", "same-origin");
      response.setHeader("Cross-Origin-Embedder-Policy", "require-corp");
    }
    response.setHeader("Content-Type", pathname.endsWith(".js") ? "text/javascript" : "text/html");
    response.end(fs.readFileSync(directory + pathname));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server;
}

/** Opens an invitation's link, and passes the name form and the microphone check. */
export async function joinOnRoomPage(page, url, name) {
  await page.goto(url);
  await page.getByLabel("Your name").fill(name);
  await page.getByRole("button", { name: "Continue" }).click();
  await page.getByRole("button", { name: "Join the room" }).click();
}

/**
 * True for a complete take, and for one that lacks only what a browser declares as missed. A loaded
 * machine can stall a browser's audio for a second.
 */
function hasEveryCapturedFrame({ is_complete: isComplete, description, stems }) {
  const incompleteMembers = description.participants.filter(
    (member) => !member.is_complete && stems.some((stem) => stem.member_id === member.member_id),
  );
  const lacksOnlyMissedFrames = ({ member_id: memberId, declarations }) => {
    const stem = stems.find(({ member_id: id }) => id === memberId);
    const hasMissedFrames = declarations.some((run) => run.missed_frame_count > 0);
    return hasMissedFrames && !stem.undeclared_from && stem.missing_ranges.length === 0;
  };
  return (
    isComplete || (incompleteMembers.length > 0 && incompleteMembers.every(lacksOnlyMissedFrames))
  );
}

/** One tab of tests/browser/page.js. */
class Tab {
  constructor(page) {
    this.page = page;
  }

  /** Returns `action(app, argument)`, evaluated in the page. */
  evaluate(action, argument) {
    return this.page.evaluate(`(${action})(window.app, ${JSON.stringify(argument)})`);
  }

  getStatus() {
    return this.evaluate((app) => app.client.getStatus());
  }

  waitForTones(...frequenciesHz) {
    const areAudible = (app, tones) => tones.every((toneHz) => app.isToneAudible(toneHz));
    return waitUntil(() => this.evaluate(areAudible, frequenciesHz));
  }

  waitForTransport(transport) {
    return waitUntil(async () => {
      const { link } = await this.getStatus();
      return link.isConnected && link.transport === transport;
    });
  }

  /** Waits until the servers have saved another second of this tab's voice. */
  async waitForSavedFrames() {
    const getCount = async () => (await this.getStatus()).spool.savedFrameCount;
    const startCount = await getCount();
    await waitUntil(async () => (await getCount()) >= startCount + 50);
  }
}

/** A cluster with one room, a browser, and a web app on another origin than the API. */
export class BrowserFixture {
  cluster = new Cluster();
  projectDirectory = `${this.cluster.directory}/app`;
  #pageErrors = [];

  static async start(testContext, { browserArguments, launchBrowser = launchChromium } = {}) {
    const interfaces = fs.readFileSync("/proc/net/dev", "utf8");
    assert.doesNotMatch(interfaces, /^ *(eth|en|wl)/m, "run this with scripts/test-browser");
    const fixture = new BrowserFixture();
    testContext.after(() => fixture.#stop());
    await Promise.all([fixture.cluster.start(), createProject(fixture.projectDirectory)]);
    fixture.server = await serveDirectory(fixture.projectDirectory);
    fixture.pageOrigin = `http://localhost:${fixture.server.address().port}`;
    fixture.browser = await launchBrowser({ browserArguments });
    const clientConfig = fs.readFileSync(`${fixture.cluster.directory}/data/client.toml`, "utf8");
    fixture.coordinators = clientConfig.match(/http:[^"']+/g);
    fixture.roomId = (await fixture.cluster.callApi("POST", "/v1/rooms", {})).room_id;
    return fixture;
  }

  /** A profile has its own storage and its own renderer process. */
  createProfile(permissions = ["microphone"]) {
    return this.browser.newContext({ permissions });
  }

  async openTab(profile, query = "") {
    const page = await profile.newPage();
    page.on("pageerror", (error) => this.#pageErrors.push(error));
    page.on("console", (message) => console.log(`page: ${message.text()}`));
    await page.goto(`${this.pageOrigin}/index.html${query}`);
    return new Tab(page);
  }

  async createTicket(userId, role = "host") {
    const path = `/v1/rooms/${this.roomId}/tickets`;
    return (await this.cluster.callApi("POST", path, { user_id: userId, role })).ticket;
  }

  /** `options` are those of the page's `start`. */
  async joinRoom(userId, options, profile) {
    const tab = await this.openTab(profile ?? (await this.createProfile()));
    const { coordinators } = this;
    await tab.evaluate((app, options) => app.start(options), { coordinators, ...options });
    await tab.evaluate((app, ticket) => app.client.join(ticket), await this.createTicket(userId));
    await waitUntil(async () => (await tab.getStatus()).link.isConnected);
    return tab;
  }

  /** Returns `{ exit }`, a promise that resolves when the singer has left after the take. */
  async joinNativeSinger(userId, toneHz) {
    const { cluster } = this;
    const voice = `aevalsrc=0.25*sin(2*PI*${toneHz}*t):s=48000:d=600`;
    await runProgram("ffmpeg", ["-f", "lavfi", "-i", voice, "voice.wav"], cluster.processOptions);
    const exit = cluster.runCommand("sing", this.roomId, `--name=${userId}`, "--input=voice.wav");
    exit.catch(() => {});
    await waitUntil(async () =>
      (await this.getRoom()).members.some(
        (member) => member.name === userId && member.is_connected,
      ),
    );
    return { exit };
  }

  getRoom() {
    return this.cluster.callApi("GET", `/v1/rooms/${this.roomId}`);
  }

  /** Drops `percent` of the packets to and from the mixers' browser_port, for each protocol. */
  async setPacketLoss(percentByProtocol) {
    const ports = MIXER_IDS.map((id) => this.cluster.readBrowserPort(id));
    const rules = Object.entries(percentByProtocol).flatMap(([protocol, percent]) =>
      ["sport", "dport"].map(
        (side) => `${protocol} ${side} { ${ports} } numgen random mod 101 <= ${percent} drop;`,
      ),
    );
    const chain = `chain input { type filter hook input priority 0; ${rules.join(" ")} }`;
    await runProgram("nft", [
      `table inet loss; delete table inet loss; table inet loss { ${chain}; }`,
    ]);
  }

  /** Returns the finished take once `isExpected` accepts it, with `stemsByName`. */
  waitForTake(takeId, isExpected = hasEveryCapturedFrame) {
    return waitUntil(async () => {
      const take = await this.cluster.callApi("GET", `/v1/takes/${takeId}`);
      if (take.state !== "finished" || !isExpected(take)) return null;
      const findStem = ({ member_id: id }) => take.stems.find((stem) => stem.member_id === id);
      const { participants } = take.description;
      const entries = participants.map((participant) => [participant.name, findStem(participant)]);
      return { ...take, stemsByName: Object.fromEntries(entries) };
    });
  }

  /** Returns the samples of the member `name` in the complete take, at 48 kHz. */
  async readStem(takeId, name) {
    const directory = `${this.cluster.directory}/${takeId}`;
    if (!fs.existsSync(directory)) {
      await this.waitForTake(takeId);
      await this.cluster.runCommand("take", "export", takeId, "--output-dir", directory);
    }
    return new Int16Array(fs.readFileSync(`${directory}/${name}.wav`).buffer, 44);
  }

  async #stop() {
    await this.browser?.close();
    this.server?.close();
    await runProgram("nft", ["table inet loss; delete table inet loss"]);
    await this.cluster.stop();
    assert.deepEqual(this.#pageErrors, []);
  }
}
