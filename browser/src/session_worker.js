// Runs the module's session, and gives it timers, fetch, sockets and the spool Worker.
/** @import { Message, RecoveredFile, Runtime } from "./internal.js" */

import { CertificateCache } from "./certificate_cache.js";
import { MixerSocket } from "./sockets.js";
import { WasmInstance } from "./wasm_instance.js";

const NO_BYTES = new Uint8Array();
/** A larger change of the offset between the clocks is a step of the wall clock. */
const MAX_CLOCK_OFFSET_NOISE_MS = 2;

class SessionHost {
  #instance;
  #shared;
  #spoolPort;
  #certificates;
  /** @type {Map<number, MixerSocket>} */
  #sockets = new Map();
  #timerId = 0;
  #clockOffsetMs = Infinity;
  #isStopped = false;

  /**
   * @param {Runtime} runtime
   * @param {string[]} coordinators
   * @param {MessagePort} spoolPort
   */
  constructor(runtime, coordinators, spoolPort) {
    this.#shared = runtime.shared;
    this.#spoolPort = spoolPort;
    this.#certificates = new CertificateCache(coordinators);
    this.#instance = new WasmInstance(
      runtime,
      (message, bytes) => this.#handleModuleMessage(message, bytes),
      (socketId, bytes) => this.#sockets.get(socketId)?.sendDatagram(bytes),
    );
    spoolPort.onmessage = ({ data }) => {
      if (data.type === "reply") return this.deliverMessage(data);
      this.#startSpool(data.files, { ...data.start, storageError: data.error });
    };
  }

  /** @param {Message} message */
  handlePageMessage(message) {
    if (message.type === "connectAudio") {
      message.port.onmessage = () => this.#callModule();
      return;
    }
    if (message.type === "join") this.#certificates.getHashes();
    this.deliverMessage(message);
    if (message.type !== "close") return;
    this.#isStopped = true;
    this.#spoolPort.postMessage({ type: "close" });
  }

  /**
   * @param {Message} message
   * @param {Uint8Array} bytes
   */
  deliverMessage(message, bytes = NO_BYTES) {
    this.#callModule(() => this.#instance.receiveMessage(message, bytes));
  }

  /**
   * @param {RecoveredFile[]} files
   * @param {Message} start
   */
  #startSpool(files, { storageError, ...start }) {
    for (const { bytes, ...file } of files) {
      this.deliverMessage({ type: "recoveredFile", ...file }, bytes);
    }
    this.deliverMessage({ type: "start", ...start, hasStorage: !storageError });
    postMessage({ type: "started", storageError });
  }

  /** Calls `action`, and then whatever is due in the module. */
  #callModule(action = () => {}) {
    if (this.#isStopped) return;
    try {
      action();
      const delayMs = this.#instance.poll() - performance.now();
      clearTimeout(this.#timerId);
      this.#timerId = setTimeout(() => this.#callModule(), Math.ceil(Math.min(delayMs, 1000)));
      this.#publishClock();
    } catch (error) {
      this.#isStopped = true;
      postMessage({ type: "crashed", reason: String(error) });
    }
  }

  /** Date.now() is rounded down, so the smallest offset is the most exact. */
  #publishClock() {
    const unixMs = Date.now();
    const monotonicMs = performance.now();
    if (Date.now() !== unixMs) return;
    const changeMs = monotonicMs - unixMs - this.#clockOffsetMs;
    if (changeMs < 0 || changeMs > MAX_CLOCK_OFFSET_NOISE_MS) {
      this.#clockOffsetMs = monotonicMs - unixMs;
    }
    Atomics.store(this.#shared.clockOffsetUs, 0, BigInt(Math.round(this.#clockOffsetMs * 1000)));
    Atomics.store(this.#shared.sessionTimeUs, 0, BigInt(Math.round(monotonicMs * 1000)));
  }

  /**
   * @param {Message} message
   * @param {Uint8Array<ArrayBuffer>} bytes
   */
  #handleModuleMessage(message, bytes) {
    switch (message.type) {
      case "fetch":
        return void this.#sendRequest(message, bytes);
      case "openSocket": {
        const socket = new MixerSocket(message.url, this.#certificates, (datagram) =>
          this.#callModule(() => this.#instance.receiveDatagram(datagram)),
        );
        return void this.#sockets.set(message.socketId, socket);
      }
      case "closeSocket":
        this.#sockets.get(message.socketId)?.close();
        return void this.#sockets.delete(message.socketId);
      case "appendFile":
      case "removeFile":
        return this.#spoolPort.postMessage({ ...message, bytes });
      case "log":
        return console.warn(`cuckoo: ${message.text}`);
      default:
        return postMessage(message);
    }
  }

  /**
   * @param {Message} request
   * @param {Uint8Array<ArrayBuffer>} body
   */
  async #sendRequest({ requestId, url, method, headers, timeoutMs }, body) {
    const sendRequest = async () => {
      const response = await fetch(url, {
        method,
        headers,
        body: method === "GET" ? null : body,
        credentials: "omit",
        redirect: "error",
        signal: AbortSignal.timeout(timeoutMs),
      });
      const bytes = new Uint8Array(await response.arrayBuffer());
      return { status: response.status, headers: Object.fromEntries(response.headers), bytes };
    };
    const { bytes, ...reply } = await sendRequest().catch((error) => ({
      error: `${error}; the coordinator is unreachable, or allowed_origins lacks ${origin}`,
      bytes: NO_BYTES,
    }));
    this.deliverMessage({ type: "reply", requestId, ...reply }, bytes);
  }
}

onmessage = ({ data: { runtime, coordinators, sampleRateHz, spoolName, spoolPort } }) => {
  const host = new SessionHost(runtime, coordinators, spoolPort);
  onmessage = ({ data }) => host.handlePageMessage(data);
  spoolPort.postMessage({ type: "open", spoolName, start: { coordinators, sampleRateHz } });
};
