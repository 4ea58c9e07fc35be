import assert from "node:assert/strict";
import os from "node:os";
import { test } from "node:test";

import { Cluster } from "./cluster.js";

const hasLoopback = os.networkInterfaces().lo.some(({ address }) => address === "::1");

test("a take is sung and exported over IPv6", { skip: !hasLoopback }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start("--ipv6", "--coordinators=1", "--mixer-threads=2");
  assert.match(cluster.origin, /\[::1\]/);
  for (const { address } of (await cluster.queryJson("status")).nodes)
    assert.match(address, /\[::1\]/);
  const takeId = await cluster.finishTake(await cluster.startTake({ Ann: [], Bo: [] }));
  await cluster.checkExport(takeId, ["Ann", "Bo"]);
});
