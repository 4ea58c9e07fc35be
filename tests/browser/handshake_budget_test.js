import assert from "node:assert/strict";
import { test } from "node:test";

import { HandshakeBudget } from "../../browser/src/handshake_budget.js";

const URLS = ["primary", "standby-1", "standby-2"];
const HANDSHAKE_TIMEOUT_MS = 4000;

/** Probes each mixer four times a second while UDP is blocked. Returns the times of the failures. */
function probeWhileBlocked(budget, endMs) {
  const failureTimes = [];
  const deadlinesByUrl = new Map();
  for (let nowMs = 0; nowMs < endMs || deadlinesByUrl.size > 0; nowMs += 250) {
    for (const url of URLS) {
      if (deadlinesByUrl.get(url) <= nowMs && deadlinesByUrl.delete(url)) {
        budget.finishHandshake(url, nowMs, false);
        failureTimes.push(nowMs);
      } else if (nowMs < endMs && budget.tryStartHandshake(url, nowMs)) {
        deadlinesByUrl.set(url, nowMs + HANDSHAKE_TIMEOUT_MS);
      }
    }
  }
  return failureTimes;
}

test("an hour without UDP has at most 7 failures in 5 minutes, and a retry every 3", () => {
  const failureTimes = probeWhileBlocked(new HandshakeBudget(), 3_600_000);
  for (const [index, time] of failureTimes.entries()) {
    assert.ok(time - (failureTimes[index - 7] ?? -Infinity) >= 300_000, `failure at ${time} ms`);
    assert.ok((failureTimes[index + 1] ?? 3_600_000) - time < 180_000, `no retry at ${time} ms`);
  }
});

test("a new mixer is tried at once, and its success ends the wait for the others", () => {
  const budget = new HandshakeBudget();
  const nowMs = probeWhileBlocked(budget, 200_000).at(-1);
  assert.equal(budget.tryStartHandshake("primary", nowMs), false);
  assert.equal(budget.tryStartHandshake("new", nowMs), true);
  budget.finishHandshake("new", nowMs, true);
  assert.ok(URLS.every((url) => budget.tryStartHandshake(url, nowMs)));
});

test("a dead mixer beside a live one takes two failures in 30 s", () => {
  const budget = new HandshakeBudget();
  let failureCount = 0;
  for (let nowMs = 0; nowMs < 30_000; nowMs += 250) {
    budget.recordDatagram(nowMs);
    if (!budget.tryStartHandshake("primary", nowMs)) continue;
    budget.finishHandshake("primary", nowMs, false);
    failureCount += 1;
  }
  assert.equal(failureCount, 2);
});
