// Follows "Secret rotation" in docs/configuration.md and "Rolling upgrade" in docs/deployment.md.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { test } from "node:test";

import { Cluster, waitUntil } from "./cluster.js";

async function restartNode(cluster, { id, role, pid }, ...flags) {
  process.kill(pid, "SIGTERM");
  await waitUntil(() => !fs.existsSync(`/proc/${pid}`));
  cluster.runCommand(role, "--config", `data/${id}/node.toml`, ...flags);
  const readinessUrl = `http://${cluster.readSetting(id, "metrics_listen")}/readyz`;
  await waitUntil(async () => (await fetch(readinessUrl).catch(() => null))?.ok);
  const isRestarted = (node) => node.id === id && node.pid !== pid && node.state === "up";
  await waitUntil(async () => (await cluster.queryJson("status")).nodes.some(isRestarted));
}

async function deploySecrets(cluster, secrets) {
  fs.writeFileSync(`${cluster.directory}/data/secrets/cluster-secret`, secrets.join(""));
  const { nodes } = await cluster.queryJson("status");
  for (const role of ["store", "mixer", "coordinator"]) {
    for (const node of nodes.filter((item) => item.role === role)) await restartNode(cluster, node);
  }
}

test("a room sings through a rotation of the cluster secret", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start("--coordinators=1");
  const oldSecret = fs.readFileSync(`${cluster.directory}/data/secrets/cluster-secret`, "utf8");
  const newSecret = `${randomBytes(32).toString("hex")}\n`;
  const take = await cluster.startTake({ Ann: [], Bo: [] });
  const { take_id: takeId } = await cluster.queryJson("room", "show", take.roomId);
  const link = await cluster.queryJson("take", "link", takeId);
  const getLinkStatus = async () =>
    (await fetch(cluster.origin + link.mix_path, { method: "HEAD" })).status;

  await deploySecrets(cluster, [oldSecret, newSecret]);
  await deploySecrets(cluster, [newSecret, oldSecret]);
  await cluster.finishTake(take);
  assert.equal(await getLinkStatus(), 200);

  await deploySecrets(cluster, [newSecret]);
  assert.equal(await getLinkStatus(), 401);
  fs.writeFileSync(`${cluster.directory}/former-secrets`, oldSecret, { mode: 0o600 });
  const { nodes } = await cluster.queryJson("status");
  const coordinator = nodes.find((node) => node.role === "coordinator");
  await restartNode(cluster, coordinator, "--former-link-secret-file=former-secrets");
  assert.equal(await getLinkStatus(), 200);
  await cluster.checkExport(takeId, ["Ann", "Bo"]);
  const nextTakeId = await cluster.finishTake(await cluster.startTake({ Cy: [], Di: [] }));
  await cluster.checkExport(nextTakeId, ["Cy", "Di"]);
});
