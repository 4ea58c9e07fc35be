import assert from "node:assert/strict";
import fs from "node:fs";
import http from "node:http";
import { test } from "node:test";

import { Cluster, waitUntil } from "./cluster.js";

const TRANSPORTS = ["WebTransport", "WebSocket"];

function readProcessStatus(pid) {
  try {
    return fs.readFileSync(`/proc/${pid}/status`, "utf8");
  } catch {
    return "State:\tZ";
  }
}

/** Returns the status code with which the WebSocket relay answers a request for no mix thread. */
function requestUnknownPath(cluster, mixerId) {
  const port = cluster.readBrowserPort(mixerId);
  return new Promise((resolve, reject) => {
    http
      .get(`http://127.0.0.1:${port}/`, (answer) => resolve(answer.statusCode))
      .on("error", reject);
  });
}

test("a relay that aborts or hangs is replaced, and native members sing on", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const take = await cluster.startTake({ alto: [], bass: [] });
  const { primary } = await cluster.queryJson("room", "show", take.roomId);
  const mixerPid = cluster.findChildPid(primary);

  for (const signal of ["SIGABRT", "SIGSTOP"]) {
    await Promise.all(TRANSPORTS.map((name) => cluster.replaceRelay(primary, name, signal)));
    assert.equal(await requestUnknownPath(cluster, primary), 404);
  }
  assert.equal(cluster.findChildPid(primary), mixerPid);
  await cluster.checkExport(await cluster.finishTake(take), ["alto", "bass"]);

  const relayPids = TRANSPORTS.map((name) => cluster.findRelayPid(primary, name));
  await waitUntil(() => /^Seccomp:\t2$/m.test(readProcessStatus(relayPids[0])));
  process.kill(mixerPid, "SIGKILL");
  await waitUntil(() => relayPids.every((pid) => /^State:\tZ/m.test(readProcessStatus(pid))));
});
