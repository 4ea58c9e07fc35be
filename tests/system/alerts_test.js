import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { test } from "node:test";

import { Cluster, runProgram } from "./cluster.js";

const RULES_PATH = "deploy/prometheus/alerts.yml";
const RULE_TESTS_PATH = "tests/system/alerts_test.yml";

function findMatches(path, pattern) {
  return new Set(
    fs.readFileSync(path, "utf8").match(pattern) ?? assert.fail(`no ${pattern} in ${path}`),
  );
}

test("promtool accepts the rules, and each has a passing unit test", async () => {
  await runProgram("promtool", [
    "check",
    "config",
    "--syntax-only",
    "deploy/prometheus/prometheus.yml",
  ]);
  await runProgram("promtool", ["check", "rules", RULES_PATH]);
  await runProgram("promtool", ["test", "rules", RULE_TESTS_PATH]);
  assert.deepEqual(
    findMatches(RULE_TESTS_PATH, /Cuckoo[A-Z]\w+/g),
    findMatches(RULES_PATH, /Cuckoo[A-Z]\w+/g),
  );
});

test("each promise has a rule", () => {
  const labels = [...findMatches(RULES_PATH, /(?<=promise: ")[^"]+/g)];
  assert.deepEqual(
    new Set(labels.flatMap((label) => label.split(", "))),
    findMatches("docs/checks.md", /(?<=^\| `)\w+(?=` \|)/gm),
  );
});

test("each rule's runbook exists", () => {
  for (const path of findMatches(RULES_PATH, /docs\/[\w/-]+\.md/g))
    assert.ok(fs.existsSync(path), path);
});

test("real nodes expose every series that the rules' unit tests assume", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  const webhookDirectory = `${cluster.directory}/webhooks`;
  const receiver = http.createServer((_, response) => response.end());
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  t.after(() => receiver.close());
  fs.mkdirSync(webhookDirectory);
  fs.writeFileSync(`${webhookDirectory}/secret`, `whsec_${"A".repeat(32)}`, { mode: 0o600 });
  fs.writeFileSync(
    `${webhookDirectory}/app.toml`,
    `url = "http://127.0.0.1:${receiver.address().port}"\nsecret_file = "secret"`,
  );
  await cluster.start("--webhook-dir=webhooks");
  await cluster.finishTake(await cluster.startTake({ Ann: [], Bo: [] }));

  const lines = [];
  for (const { id } of (await cluster.queryJson("status")).nodes) {
    const address = cluster.readSetting(id, "metrics_listen");
    lines.push(...(await (await fetch(`http://${address}/metrics`)).text()).split("\n"));
  }
  const etcdMetrics = await runProgram(
    "curl",
    [
      `${cluster.readSetting("mixer-0", "etcd_endpoints").match(/https:[^"']+/)[0]}/metrics`,
      ...["--cacert", "etcd-ca.pem", "--cert", "etcd-client.pem", "--key", "etcd-client.key"],
    ],
    { cwd: `${cluster.directory}/data/secrets` },
  );
  lines.push(...etcdMetrics.stdout.split("\n"));
  const exposedSeries = new Set(lines.map((line) => line.slice(0, line.lastIndexOf(" "))));
  const assumedSeries = [...findMatches(RULE_TESTS_PATH, /(cuckoo|etcd)_\w+(\{.*?\})?/g)];
  assert.deepEqual(
    assumedSeries.filter((series) => !exposedSeries.has(series)),
    [],
  );
  assert.deepEqual(
    findMatches(RULES_PATH, /(cuckoo|etcd)_\w+/g),
    findMatches(RULE_TESTS_PATH, /(cuckoo|etcd)_\w+/g),
  );
});
