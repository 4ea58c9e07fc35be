// The pages and the npm package behind nginx, with the path prefix of deploy/nginx/cuckoo.conf.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import fs from "node:fs";
import { test } from "node:test";

import { signIn } from "../system/browser.js";
import { runProgram, waitUntil } from "../system/cluster.js";
import { BrowserFixture, joinOnRoomPage } from "./fixture.js";

/** The test has its own network namespace. */
const BASE_URL = "https://localhost/karaoke";

async function startNginx(testContext, { cluster, coordinators }) {
  const { directory } = cluster;
  await runProgram(
    "openssl",
    "req -x509 -newkey rsa:2048 -noenc -subj /CN=localhost -keyout app.key -out app.pem".split(" "),
    { cwd: directory },
  );
  const example = fs
    .readFileSync("deploy/nginx/cuckoo.conf", "utf8")
    .replace(/10\.0\.0\.(\d):7400/g, (_, number) => new URL(coordinators[number - 1]).host)
    .replace(/\/etc\/ssl|\/var\/log\/nginx/g, directory);
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path ${name};`,
  );
  fs.writeFileSync(
    `${directory}/nginx.conf`,
    "daemon off; master_process off; user root root; pid nginx.pid; error_log stderr; events {}\n" +
      `http { access_log off; ${temporaryPaths.join(" ")}\n${example}}`,
  );
  const nginx = spawn("nginx", ["-e", "stderr", "-p", directory, "-c", "nginx.conf"], {
    stdio: "inherit",
  });
  testContext.after(() => nginx.kill());
  await waitUntil(() => fs.existsSync(`${directory}/nginx.pid`));
}

test("pages and the package work behind a path prefix", async (t) => {
  const fixture = await BrowserFixture.start(t, {
    browserArguments: ["--ignore-certificate-errors"],
  });
  const { cluster, roomId } = fixture;
  await startNginx(t, fixture);
  const profile = await fixture.createProfile();
  profile.setDefaultTimeout(60_000);
  const strayUrls = [];
  profile.on("request", (request) => {
    const url = request.url();
    if (url.startsWith("http") && !url.startsWith(BASE_URL)) strayUrls.push(url);
  });

  const { links } = await cluster.queryJson("room", "invite", roomId, `--origin=${BASE_URL}/`);
  const roomPage = await profile.newPage();
  await joinOnRoomPage(roomPage, links[0].url, "Ana");
  await waitUntil(
    async () => (await roomPage.getByLabel("Guest link").inputValue()) === links[1].url,
  );
  const tab = await fixture.joinRoom("bo", { coordinators: [`${BASE_URL}/`] });
  await cluster.runCommand("room", "play", roomId);
  await tab.waitForSavedFrames();
  const { take_id: takeId } = await fixture.getRoom();
  await cluster.runCommand("room", "stop", roomId);
  await fixture.waitForTake(takeId);

  const checkPlayer = (page) =>
    waitUntil(() => page.locator("audio").evaluate((audio) => audio.readyState > 0));
  const pendingTab = profile.waitForEvent("page");
  await roomPage.getByRole("link", { name: "Listen and share" }).click();
  await checkPlayer(await pendingTab);

  const consolePage = await profile.newPage();
  await consolePage.goto(`${BASE_URL}#take=${takeId}`);
  await signIn(consolePage, cluster.apiKey);
  await consolePage.getByRole("button", { name: "Open share page" }).click();
  await checkPlayer(consolePage);
  assert.deepEqual(strayUrls, []);
});
