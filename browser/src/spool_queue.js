/** @import { Message } from "./internal.js" */

/**
 * The session's end of the spool's Worker. One batch of file operations is pending at a time, and a
 * batch syncs each file once, so a slow disk gets larger batches and never a growing backlog.
 */
export class SpoolQueue {
  #port;
  /** @type {Message[]} */
  #operations = [];
  #hasPendingBatch = false;
  #isClosed = false;

  /** @param {MessagePort} port */
  constructor(port) {
    this.#port = port;
  }

  /** @param {Message} request */
  openSpool(request) {
    if (!this.#isClosed) this.#port.postMessage({ type: "open", ...request });
  }

  /** @param {Message} operation */
  addOperation(operation) {
    this.#operations.push(operation);
    // The operations of one call of the module share a batch.
    if (this.#operations.length === 1) queueMicrotask(() => this.#sendBatch());
  }

  finishBatch() {
    this.#hasPendingBatch = false;
    this.#sendBatch();
  }

  closeSpool() {
    this.#isClosed = true;
    this.#port.postMessage({ type: "close", operations: this.#operations.splice(0) });
  }

  #sendBatch() {
    if (this.#hasPendingBatch || this.#operations.length === 0) return;
    this.#hasPendingBatch = true;
    this.#port.postMessage({ type: "batch", operations: this.#operations.splice(0) });
  }
}
