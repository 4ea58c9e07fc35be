import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";

import { BUILD_DIRECTORY, Cluster, runProgram } from "./cluster.js";

const NOBODY_ID = 65534;

test("the Debian package records and exports a take without root or the checkout", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  const { directory } = cluster;
  await runProgram("cpack", ["--config", `${BUILD_DIRECTORY}/CPackConfig.cmake`, "-B", directory]);
  const packageName = fs.readdirSync(directory).find((name) => name.endsWith(".deb"));
  await runProgram("dpkg-deb", ["--extract", packageName, "root"], { cwd: directory });
  cluster.program = `${directory}/root/usr/bin/cuckoo`;
  if (process.getuid() === 0) {
    fs.chownSync(directory, NOBODY_ID, NOBODY_ID);
    Object.assign(cluster.processOptions, { uid: NOBODY_ID, gid: NOBODY_ID });
  }

  await cluster.start();
  const takeId = await cluster.finishTake(await cluster.startTake({ Zoë: [], "../x": [] }));
  await cluster.checkExport(takeId, ["Zoë", "_._x"]);
});

test("the packaged unit lets a node bind port 443, and nothing more", () => {
  const unit = fs.readFileSync("deploy/systemd/cuckoo@.service", "utf8");
  assert.match(unit, /^AmbientCapabilities=CAP_NET_BIND_SERVICE$/m);
  assert.match(unit, /^CapabilityBoundingSet=CAP_NET_BIND_SERVICE$/m);
});
