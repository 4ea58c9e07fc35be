const MAX_AGE_MS = 10_000;
const FETCH_TIMEOUT_MS = 5000;

/** The hashes of the mixers' WebTransport certificates, which stay usable for at least 4 days. */
export class CertificateCache {
  #coordinators;
  /** @type {WebTransportHash[] | null} */
  #hashes = null;
  #fetchTime = -Infinity;
  #refresh = Promise.resolve();

  /** @param {string[]} coordinators */
  constructor(coordinators) {
    this.#coordinators = coordinators;
  }

  /** Waits only until the first hashes are known, so a failover needs no coordinator. */
  async getHashes() {
    const maxAgeMs = this.#hashes ? MAX_AGE_MS : 1000;
    if (performance.now() - this.#fetchTime > maxAgeMs) {
      this.#fetchTime = performance.now();
      this.#refresh = Promise.any(this.#coordinators.map(fetchHashes)).then(
        (hashes) => void (this.#hashes = hashes),
        () => {},
      );
    }
    if (!this.#hashes) await this.#refresh;
    return this.#hashes;
  }
}

/** @param {string} origin */
async function fetchHashes(origin) {
  const response = await fetch(`${origin}/v1/webtransport-certificates`, {
    signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
  });
  /** @type {{ sha256: string[] }} */
  const { sha256 } = await response.json();
  return sha256.map((base64) => ({
    algorithm: "sha-256",
    value: Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)),
  }));
}
