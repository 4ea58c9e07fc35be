// Runs the module's session, and gives it timers, fetch, sockets and the spool Worker.
/** @import { Message, RecoveredFile, Runtime } from "./internal.js" */

import { CertificateCache } from "./certificate_cache.js";
import { MixerSocket } from "./sockets.js";
import { markRunActive } from "./spool_locks.js";
import { SpoolQueue } from "./spool_queue.js";
import { WasmInstance } from "./wasm_instance.js";
import { WebSocketConnector } from "./websockets.js";

const NO_BYTES = new Uint8Array();

class SessionHost {
  #instance;
  #shared;
  #spoolQueue;
  #runId = crypto.randomUUID();
  #activeMark = markRunActive(this.#runId);
  #certificates;
  /** @type {Map<number, MixerSocket>} */
  #sockets = new Map();
  #timerId = 0;
  #webSockets = new WebSocketConnector();
  #isStopped = false;

  /**
   * @param {Runtime} runtime
   * @param {string[]} coordinators
   * @param {MessagePort} spoolPort
   */
  constructor(runtime, coordinators, spoolPort) {
    this.#shared = runtime.shared;
    this.#spoolQueue = new SpoolQueue(spoolPort);
    this.#certificates = new CertificateCache(coordinators);
    this.#instance = new WasmInstance(
      runtime,
      (message, bytes) => this.#handleModuleMessage(message, bytes),
      (socketId, bytes) => this.#sockets.get(socketId)?.sendDatagram(bytes),
    );
    spoolPort.onmessage = ({ data }) => {
      if (data.files) return this.#startSpool(data.files, data.start, data.error);
      for (const reply of data.replies) this.deliverMessage({ type: "reply", ...reply });
      this.#spoolQueue.finishBatch();
    };
  }

  /** @param {Message} request */
  async openSpool(request) {
    await this.#activeMark;
    this.#spoolQueue.openSpool({ ...request, runId: this.#runId });
  }

  /** @param {Message} message */
  handlePageMessage(message) {
    if (message.type === "connectAudio") {
      message.port.onmessage = () => this.#callModule();
      return;
    }
    if (message.type === "connectWebSockets") return this.#webSockets.useWorker(message.port);
    if (message.type === "join") this.#certificates.getHashes();
    this.deliverMessage(message);
    if (message.type !== "close") return;
    this.#isStopped = true;
    this.#spoolQueue.closeSpool();
    this.#activeMark.then((releaseMark) => releaseMark());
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
   * @param {string | undefined} storageError
   */
  #startSpool(files, start, storageError) {
    for (const { bytes, ...file } of files) {
      this.deliverMessage({ type: "recoveredFile", ...file }, bytes);
    }
    this.deliverMessage({ type: "start", ...start });
    postMessage({ type: "started", storageError });
  }

  /** Calls `action`, and then whatever is due in the module. */
  #callModule(action = () => {}) {
    if (this.#isStopped) return;
    try {
      if (Atomics.load(this.#shared.isMuted, 0)) this.#instance.recordMute();
      action();
      const delayMs = this.#instance.poll() - performance.now();
      clearTimeout(this.#timerId);
      this.#timerId = setTimeout(() => this.#callModule(), Math.ceil(Math.min(delayMs, 1000)));
    } catch (error) {
      this.#isStopped = true;
      postMessage({ type: "crashed", reason: String(error) });
    }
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
        const socket = new MixerSocket(
          message.url,
          this.#certificates,
          this.#webSockets,
          (datagram) => this.#callModule(() => this.#instance.receiveDatagram(datagram)),
        );
        return void this.#sockets.set(message.socketId, socket);
      }
      case "closeSocket":
        this.#sockets.get(message.socketId)?.close();
        return void this.#sockets.delete(message.socketId);
      case "appendFile":
      case "removeFile":
        return this.#spoolQueue.addOperation({ ...message, bytes });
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

onmessage = ({ data: { runtime, coordinators, sampleRateHz, spoolPort, ...spoolOptions } }) => {
  const host = new SessionHost(runtime, coordinators, spoolPort);
  onmessage = ({ data }) => host.handlePageMessage(data);
  host.openSpool({ ...spoolOptions, start: { coordinators, sampleRateHz } });
};
