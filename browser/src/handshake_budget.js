/** Chromium remembers a failed or abandoned handshake for this long. */
const FAILURE_MEMORY_MS = 300_000;
/** By the number of remembered failures. With more, a retry waits until one is forgotten. */
const RETRY_DELAYS_MS = [0, 500, 1000, 1000, 10_000, 45_000, 90_000];
/** A handshake that fails this soon after another connection's datagram did not fail for lack of UDP. */
const UDP_EVIDENCE_MS = 2000;
/** By the number of such failures of one mixer. They must leave the budget to the other mixers. */
const DEAD_MIXER_DELAYS_MS = [2000, 30_000, 90_000];

/**
 * Rations a page's WebTransport handshakes. Chromium delays each by 10 ms, doubled for each recent
 * failure, so probing as often as on UDP would soon delay every connection by a minute.
 */
export class HandshakeBudget {
  /** @type {Set<string>} */
  #pendingUrls = new Set();
  /** Since the last success. @type {Set<string>} */
  #failedUrls = new Set();
  /** @type {number[]} */
  #failureTimes = [];
  /** @type {Map<string, { failureCount: number, retryTime: number }>} */
  #deadMixersByUrl = new Map();
  #datagramTime = -Infinity;

  /**
   * Call it for each datagram that arrives over WebTransport.
   * @param {number} nowMs
   */
  recordDatagram(nowMs) {
    this.#datagramTime = nowMs;
  }

  /**
   * If this returns true, call `finishHandshake` later.
   * @param {string} url
   * @param {number} nowMs
   */
  tryStartHandshake(url, nowMs) {
    this.#failureTimes = this.#failureTimes.filter((time) => nowMs - time < FAILURE_MEMORY_MS);
    const delayMs = RETRY_DELAYS_MS[this.#failureTimes.length] ?? Infinity;
    const isRetryDue =
      this.#pendingUrls.size === 0 && nowMs >= (this.#failureTimes.at(-1) ?? 0) + delayMs;
    if (this.#pendingUrls.has(url) || (this.#failedUrls.has(url) && !isRetryDue)) return false;
    if (nowMs < (this.#deadMixersByUrl.get(url)?.retryTime ?? 0)) return false;
    this.#pendingUrls.add(url);
    return true;
  }

  /**
   * @param {string} url
   * @param {number} nowMs
   * @param {boolean} isSuccess
   */
  finishHandshake(url, nowMs, isSuccess) {
    this.#pendingUrls.delete(url);
    if (isSuccess) {
      this.#deadMixersByUrl.delete(url);
      return this.#failedUrls.clear();
    }
    if (nowMs - this.#datagramTime < UDP_EVIDENCE_MS) {
      const failureCount = this.#deadMixersByUrl.get(url)?.failureCount ?? 0;
      const delayMs = DEAD_MIXER_DELAYS_MS[Math.min(failureCount, DEAD_MIXER_DELAYS_MS.length - 1)];
      this.#deadMixersByUrl.set(url, {
        failureCount: failureCount + 1,
        retryTime: nowMs + delayMs,
      });
    }
    this.#failedUrls.add(url);
    this.#failureTimes.push(nowMs);
  }
}
