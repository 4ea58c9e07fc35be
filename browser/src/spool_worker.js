// Applies the session's file operations in order. It is a Worker of its own because a sync blocks.
/** @import { Message, SharedState } from "./internal.js" */

import { SpoolDirectory } from "./spool_directory.js";

class SpoolServer {
  #port;
  #shared;
  /** @type {SpoolDirectory | undefined} */
  #directory;
  #openError = "the spool is not open";

  /**
   * @param {MessagePort} port To the session's Worker.
   * @param {SharedState} shared
   */
  constructor(port, shared) {
    this.#port = port;
    this.#shared = shared;
    let lastRequest = Promise.resolve();
    port.onmessage = ({ data }) => {
      lastRequest = lastRequest.then(() => this.#handleRequest(data));
    };
  }

  /** @param {Message} request */
  async #handleRequest(request) {
    if (request.type === "open") return this.#openSpool(request);
    const { operations } = request;
    const appends = await this.#writeFiles(operations);
    if (request.type === "close") Atomics.store(this.#shared.isSpoolClosed, 0, 1);
    await this.#syncFiles(appends);
    await this.#removeFiles(operations);
    if (request.type === "batch") {
      const replies = appends.map(({ requestId, error }) => ({ requestId, error }));
      return this.#port.postMessage({ replies });
    }
    try {
      this.#directory?.close();
    } finally {
      postMessage({ type: "spoolClosed" });
    }
  }

  /** @param {Message} request */
  async #openSpool({ spoolName, runId, closingRunTimeoutMs, start }) {
    try {
      this.#directory = await SpoolDirectory.open(spoolName, runId, closingRunTimeoutMs);
      this.#port.postMessage({ start, files: this.#directory.recoveredFiles.splice(0) });
    } catch (error) {
      this.#openError = `the origin private file system is unavailable: ${error}`;
      this.#port.postMessage({ start, files: [], error: this.#openError });
    }
  }

  /**
   * Returns the appends among `operations`. Those that failed have an `error`.
   * @param {Message[]} operations
   */
  async #writeFiles(operations) {
    const appends = operations.filter(({ type }) => type === "appendFile");
    for (const append of appends) {
      if (!this.#directory) append.error = this.#openError;
      await this.#directory?.appendToFile(append.name, append.bytes).catch((error) => {
        append.error = `cannot write the spool: ${error}`;
      });
    }
    return appends;
  }

  /** @param {Message[]} appends */
  async #syncFiles(appends) {
    const unsynced = appends.filter(({ requiresSync, error }) => requiresSync && !error);
    for (const name of new Set(unsynced.map((append) => append.name))) {
      if (this.#isPageClosing()) return;
      await this.#directory?.syncFile(name).catch((error) => {
        for (const append of unsynced) {
          if (append.name === name) append.error = `cannot sync the spool: ${error}`;
        }
      });
    }
  }

  /** @param {Message[]} operations */
  async #removeFiles(operations) {
    for (const { type, name } of operations) {
      // A file that stays is uploaded again, which has no effect.
      if (type !== "removeFile" || this.#isPageClosing()) continue;
      await this.#directory?.removeFile(name).catch(() => {});
    }
  }

  /** The browser ends a closing page soon, so it is more urgent to write what is queued. */
  #isPageClosing() {
    return Atomics.load(this.#shared.isPageClosing, 0) !== 0;
  }
}

onmessage = ({ data }) => new SpoolServer(data.port, data.shared);
