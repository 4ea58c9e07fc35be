import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import os from "node:os";
import { test } from "node:test";
import tls from "node:tls";

import { runProgram, waitUntil } from "../system/cluster.js";
import { BrowserFixture } from "./fixture.js";

const [ALTO_HZ, BASS_HZ] = [750, 375];
/** Unlike localhost, these names get no exemption from the rules on mixed content. */
const DOMAIN = "cuckoo.test";
/** The test has its own network namespace. */
const [API_PORT, PAGE_PORT] = [7443, 8443];

/** Issues a certificate under an intermediate authority. Chromium trusts only the root. */
async function issueCertificate(homeDirectory) {
  const runCommand = (text) => runProgram("sh", ["-c", text], { cwd: homeDirectory });
  const issue = (name, options) =>
    runCommand(
      `openssl req -x509 -newkey rsa:2048 -noenc -days 2 -subj /CN=${name} ` +
        `-keyout ${name}.key -out ${name}.pem ${options}`,
    );
  await issue("root", "");
  await issue("intermediate", "-CA root.pem -CAkey root.key");
  await issue(
    "server",
    "-CA intermediate.pem -CAkey intermediate.key -addext basicConstraints=CA:FALSE " +
      `-addext 'subjectAltName=DNS:*.${DOMAIN}'`,
  );
  await runCommand(
    "cat intermediate.pem >>server.pem && mkdir -p .pki/nssdb && " +
      "certutil -d sql:.pki/nssdb -N --empty-password && " +
      "certutil -d sql:.pki/nssdb -A -n root -t C,, -i root.pem",
  );
  return {
    certificateFile: `${homeDirectory}/server.pem`,
    keyFile: `${homeDirectory}/server.key`,
  };
}

/** Replaces a node of `cuckoo up` by one that also has `flags`. */
async function restartNode(cluster, role, index, flags) {
  const id = `${role}-${index}`;
  const pid = cluster.findChildPid(id);
  process.kill(pid, "SIGTERM");
  await waitUntil(() => !fs.existsSync(`/proc/${pid}`));
  const config = `${cluster.directory}/data/${id}/node.toml`;
  const exit = cluster.runCommand(role, "--config", config, ...flags);
  const readyUrl = `http://${cluster.readSetting(id, "metrics_listen")}/readyz`;
  const isReady = async () => (await fetch(readyUrl).catch(() => null))?.ok;
  await Promise.race([exit, waitUntil(isReady)]);
}

test("an HTTPS page sings over wss with the operator's certificate", async (t) => {
  const homeDirectory = fs.mkdtempSync(`${os.tmpdir()}/cuckoo-https-test-`);
  const { certificateFile, keyFile } = await issueCertificate(homeDirectory);
  process.env.HOME = homeDirectory;
  const fixture = await BrowserFixture.start(t, {
    browserArguments: [`--host-resolver-rules=MAP *.${DOMAIN} 127.0.0.1`],
  });
  t.after(() => fs.rmSync(homeDirectory, { recursive: true }));
  const { cluster } = fixture;

  const identity = { cert: fs.readFileSync(certificateFile), key: fs.readFileSync(keyFile) };
  const pageServer = tls.createServer(identity, (socket) => {
    const upstream = net.connect(fixture.server.address().port, "127.0.0.1");
    for (const stream of [socket, upstream]) stream.on("error", () => socket.destroy());
    socket.pipe(upstream).pipe(socket);
  });
  t.after(() => pageServer.close());
  await once(pageServer.listen(PAGE_PORT, "127.0.0.1"), "listening");
  fixture.pageOrigin = `https://app.${DOMAIN}:${PAGE_PORT}`;
  fixture.coordinators = [`https://api.${DOMAIN}:${API_PORT}`];

  await cluster.runCommand("room", "close", fixture.roomId);
  const tlsFlags = ["--tls-cert-file", certificateFile, "--tls-key-file", keyFile];
  await Promise.all([
    restartNode(cluster, "coordinator", 2, [
      ...tlsFlags,
      `--api-listen=127.0.0.1:${API_PORT}`,
      `--allowed-origins=${fixture.pageOrigin}`,
    ]),
    ...[0, 1, 2].map((index) => {
      const port = cluster.readBrowserPort(`mixer-${index}`);
      const url = `wss://mixer-${index}.${DOMAIN}:${port}`;
      return restartNode(cluster, "mixer", index, [...tlsFlags, `--websocket-url=${url}`]);
    }),
  ]);
  fixture.roomId = (await cluster.queryJson("room", "create")).room_id;

  await fixture.setPacketLoss({ udp: 100 });
  const alto = await fixture.joinRoom("alto", { toneHz: ALTO_HZ });
  const bass = await fixture.joinNativeSinger("bass", BASS_HZ);
  const waitForSinging = async (transport) => {
    await alto.waitForTransport(transport);
    await Promise.all([alto.waitForSavedFrames(), alto.waitForTones(BASS_HZ)]);
  };
  assert.equal(await alto.evaluate(() => globalThis.origin), fixture.pageOrigin);
  await alto.evaluate((app) => app.client.play());
  await waitForSinging("websocket");
  const { take_id: takeId, primary } = await fixture.getRoom();

  process.kill(cluster.findChildPid(primary), "SIGKILL");
  await waitUntil(async () => (await fixture.getRoom()).primary !== primary);
  await waitForSinging("websocket");

  await alto.evaluate((app) => app.client.stop());
  await Promise.all([bass.exit, alto.evaluate((app) => app.leaveRoom())]);
  await fixture.waitForTake(takeId);
});
