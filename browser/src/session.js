/** @import { Message, Runtime, SessionOptions, SharedState } from "./internal.js" */
/** @import { SpoolOptions, SpoolStatus } from "./types.js" */

import { CuckooError, decodeError } from "./errors.js";

/** In pages of 64 KiB, as in src/client/wasm/CMakeLists.txt. */
const MEMORY_LIMITS = { initial: 256, maximum: 16384, shared: true };
/** For browsers that cannot reserve that much address space. It holds a third of a full spool. */
const FALLBACK_MAXIMUM_PAGES = 4096;
/** Browsers allow a closing page about 500 ms. */
const PAGE_CLOSE_TIMEOUT_MS = 450;
const CLOSE_TIMEOUT_MS = 3000;

/** @type {Promise<WebAssembly.Module> | undefined} */
let compiledModule;

function loadModule() {
  compiledModule ??= fetch(new URL("./cuckoo.wasm", import.meta.url))
    .then(async (response) => {
      if (!response.ok) throw new Error(`${response.url} has status ${response.status}`);
      return WebAssembly.compile(await response.arrayBuffer());
    })
    .catch((error) => {
      compiledModule = undefined;
      throw new CuckooError("unavailable", `cannot load cuckoo.wasm: ${error}`);
    });
  return compiledModule;
}

function createMemory() {
  try {
    return new WebAssembly.Memory(MEMORY_LIMITS);
  } catch {
    return new WebAssembly.Memory({ ...MEMORY_LIMITS, maximum: FALLBACK_MAXIMUM_PAGES });
  }
}

/**
 * In Firefox, a Worker's WebSocket waits for the main thread of its process. A SharedWorker runs in
 * another process than a cross-origin isolated page.
 */
function startWebSocketWorker() {
  if (!/\bFirefox\//.test(navigator.userAgent)) return null;
  try {
    return new SharedWorker(new URL("./websocket_worker.js", import.meta.url), { type: "module" });
  } catch {
    return null;
  }
}

/** @returns {SharedState} */
function createSharedState() {
  const createInt32 = () => new Int32Array(new SharedArrayBuffer(4));
  return {
    isMuted: createInt32(),
    wasMuted: createInt32(),
    inputLatencyUs: createInt32(),
    outputLatencyUs: createInt32(),
    backingPosition: createInt32().fill(-1),
    hasMicrophone: createInt32().fill(1),
    inputGapCount: createInt32(),
    isPageClosing: createInt32(),
    isSpoolClosed: createInt32(),
  };
}

/** @param {unknown} text */
function parseBaseUrl(text) {
  const url = String(text).replace(/\/+$/, "");
  if (/^https?:\/\/[^/?#@\s]+(\/[^?#\s]*)?$/i.test(url)) return url;
  throw new CuckooError(
    "invalid_argument",
    `coordinators has "${text}", not http(s)://HOST[:PORT][/PATH]`,
  );
}

/**
 * Throws unless the page can run a session with `options`. Returns them with their defaults.
 * @param {SpoolOptions} options
 */
export function checkSessionOptions(options) {
  const { coordinators, spoolName = "default" } = options ?? {};
  if (!Array.isArray(coordinators) || coordinators.length === 0) {
    throw new CuckooError("invalid_argument", "coordinators must be a non-empty array of URLs");
  }
  if (!/^[\w-]{1,64}$/.test(spoolName)) {
    throw new CuckooError("invalid_argument", "spoolName must be 1 to 64 letters, digits, _ and -");
  }
  if (!globalThis.crossOriginIsolated) {
    throw new CuckooError(
      "unsupported",
      "the page is not cross-origin isolated: serve it and its scripts over HTTPS or from " +
        "localhost, with the headers Cross-Origin-Opener-Policy: same-origin and " +
        "Cross-Origin-Embedder-Policy: require-corp",
    );
  }
  return { coordinators: coordinators.map(parseBaseUrl), spoolName };
}

/** The page's end of the session's Worker and the spool's. */
export class Session {
  /**
   * Receives the module's messages. The last one is "ended", with a CuckooError or null.
   * @type {(message: Message) => void}
   */
  onMessage = () => {};
  /** The module's last "status". @type {Message} */
  status = {};
  #sessionWorker = new Worker(new URL("./session_worker.js", import.meta.url), { type: "module" });
  #spoolWorker = new Worker(new URL("./spool_worker.js", import.meta.url), { type: "module" });
  #webSocketWorker = startWebSocketWorker();
  /** @type {Map<number, { resolve: (value: any) => void, reject: (error: Error) => void }>} */
  #pendingRequests = new Map();
  #lastRequestId = 0;
  /** @type {Message | null} */
  #reportedLoss = null;
  #workerFailure = new Promise((resolve) => {
    for (const worker of [this.#sessionWorker, this.#spoolWorker]) {
      worker.addEventListener("error", resolve);
    }
  });
  /** @type {string | null} */
  #storageError = null;
  /** @type {Promise<void> | undefined} */
  #closing;

  /** @param {WebAssembly.Module} module */
  constructor(module) {
    /** @type {Runtime} */
    this.runtime = {
      module,
      memory: createMemory(),
      shared: createSharedState(),
    };
  }

  /**
   * Resolves once the spool is recovered.
   * @param {SessionOptions} options
   * @param {number} sampleRateHz
   */
  static async start(options, sampleRateHz) {
    const session = new Session(await loadModule());
    await session.#startWorkers(options, sampleRateHz);
    return session;
  }

  /** @returns {SpoolStatus} */
  getSpoolStatus() {
    const { spool } = this.status;
    return {
      savedFrameCount: spool.savedFrameCount,
      unsavedFrameCount: spool.unsavedFrameCount,
      abandonedFrameCount: spool.abandonedFrameCount,
      pendingTakeCount: spool.pendingTakeCount,
      storageError: this.#storageError ?? spool.storageError?.message ?? null,
      recoveryError: spool.recoveryError?.message ?? null,
      uploadError: spool.uploadError?.message ?? null,
    };
  }

  /** Returns the spool's loss, or null. Unless this precedes close(), the next run reports it too. */
  takeLoss() {
    this.#reportedLoss = this.status.spool.lossError;
    return this.status.spool.lossError && decodeError(this.status.spool.lossError);
  }

  /**
   * @param {Message} message
   * @param {Transferable[]} transfer
   */
  postMessage(message, transfer = []) {
    this.#sessionWorker.postMessage(message, transfer);
  }

  /**
   * Resolves at the module's "result".
   * @param {Message} message
   */
  async sendRequest(message) {
    if (this.#closing) throw new CuckooError("conflict", "the client has ended");
    const requestId = ++this.#lastRequestId;
    this.postMessage({ ...message, requestId });
    return this.#waitForResult(requestId);
  }

  /**
   * Closes the spool's logs and ends the Workers. The first call's `error` is that of "ended".
   * @param {CuckooError | null} error
   */
  close(error) {
    this.#closing ??= this.#stopWorkers(error);
    return this.#closing;
  }

  /** @param {number} requestId */
  #waitForResult(requestId) {
    return new Promise((resolve, reject) => {
      this.#pendingRequests.set(requestId, { resolve, reject });
    });
  }

  /**
   * @param {SessionOptions} options
   * @param {number} sampleRateHz
   */
  async #startWorkers(options, sampleRateHz) {
    for (const worker of [this.#sessionWorker, this.#spoolWorker]) {
      worker.onerror = ({ message }) => {
        const reason = message ?? "its script is missing, or lacks Cross-Origin-Embedder-Policy";
        this.#abort(`a Worker failed: ${reason}`);
      };
    }
    this.#sessionWorker.onmessage = ({ data }) => this.#handleMessage(data);
    const { port1, port2 } = new MessageChannel();
    this.#spoolWorker.postMessage({ port: port1, shared: this.runtime.shared }, [port1]);
    this.postMessage({ ...options, runtime: this.runtime, sampleRateHz, spoolPort: port2 }, [
      port2,
    ]);
    const port = this.#webSocketWorker?.port;
    if (port) this.postMessage({ type: "connectWebSockets", port }, [port]);
    await this.#waitForResult(0);
    addEventListener("pagehide", this.#closeWithPage);
  }

  /** @param {Message} message */
  #handleMessage(message) {
    if (message.type === "status") this.status = message;
    if (message.type === "started") {
      this.#storageError = message.storageError ?? null;
      this.#settleRequest({ requestId: 0 });
    } else if (message.type === "result") {
      this.#settleRequest(message);
    } else if (message.type === "ended") {
      if (message.error) this.takeLoss();
      this.close(message.error && decodeError(message.error));
    } else if (message.type === "crashed") {
      this.#abort(`the session failed: ${message.reason}`);
    } else if (!this.#closing) {
      this.onMessage(message);
    }
  }

  /** @param {Message} result */
  #settleRequest({ requestId, error }) {
    const request = this.#pendingRequests.get(requestId);
    this.#pendingRequests.delete(requestId);
    if (error) request?.reject(decodeError(error));
    else request?.resolve(undefined);
  }

  /** @param {string} reason */
  #abort(reason) {
    const error = new CuckooError("internal", reason);
    this.#pendingRequests.get(0)?.reject(error);
    this.close(error);
  }

  /** The Workers end with the page, so this blocks until they have closed the spool's logs. */
  #closeWithPage = () => {
    const { isPageClosing, isSpoolClosed } = this.runtime.shared;
    Atomics.store(isPageClosing, 0, 1);
    this.close(new CuckooError("unavailable", "the page was closed or left"));
    const deadline = performance.now() + PAGE_CLOSE_TIMEOUT_MS;
    while (!Atomics.load(isSpoolClosed, 0) && performance.now() < deadline);
  };

  /** @param {CuckooError | null} error */
  async #stopWorkers(error) {
    // Ending the Workers earlier would discard what a slow disk has yet to write.
    const termination = new Promise((resolve) => {
      this.#spoolWorker.onmessage = resolve;
      this.#workerFailure.then(() => setTimeout(resolve, CLOSE_TIMEOUT_MS));
    }).then(() => {
      removeEventListener("pagehide", this.#closeWithPage);
      this.#sessionWorker.terminate();
      this.#spoolWorker.terminate();
    });
    this.postMessage({ type: "close", reportedLoss: this.#reportedLoss });
    await Promise.race([
      termination,
      new Promise((resolve) => setTimeout(resolve, CLOSE_TIMEOUT_MS)),
    ]);
    for (const { reject } of this.#pendingRequests.values()) {
      reject(new CuckooError("unknown_outcome", "the client ended before the call did"));
    }
    this.onMessage({ type: "ended", error });
  }
}
