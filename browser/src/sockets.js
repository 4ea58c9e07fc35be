/** @import { CertificateCache } from "./certificate_cache.js" */
/** @import { WebSocketConnector } from "./websockets.js" */

import { HandshakeBudget } from "./handshake_budget.js";

/**
 * @typedef {object} Connection
 * @property {(datagram: Uint8Array<ArrayBuffer>) => void} sendDatagram
 * @property {() => void} close
 *
 * @typedef {object} ConnectionHandlers
 * @property {() => void} onOpen
 * @property {(datagram: Uint8Array) => void} onDatagram
 * @property {() => void} onClose
 */

const RECONNECT_INTERVAL_MS = 500;
/** An older datagram is too late for the mix, and the session sends its frames again. */
const MAX_DATAGRAM_AGE_MS = 200;
const MAX_QUEUED_DATAGRAMS = 64;

const handshakeBudget = new HandshakeBudget();

/**
 * @param {string} url
 * @param {WebTransportHash[]} serverCertificateHashes
 * @param {ConnectionHandlers} handlers
 * @returns {Connection}
 */
function connectWebTransport(url, serverCertificateHashes, { onOpen, onDatagram, onClose }) {
  const transport = new WebTransport(url, {
    serverCertificateHashes,
    requireUnreliable: true,
    congestionControl: "low-latency",
  });
  /** @type {WebTransportDatagramDuplexStream & { createWritable?: () => WritableStream }} */
  const datagrams = transport.datagrams;
  datagrams.outgoingMaxAge = MAX_DATAGRAM_AGE_MS;
  datagrams.outgoingHighWaterMark = datagrams.incomingHighWaterMark = MAX_QUEUED_DATAGRAMS;
  const writer = (datagrams.createWritable?.() ?? datagrams.writable).getWriter();
  const finishHandshake = (/** @type {boolean} */ isSuccess) =>
    handshakeBudget.finishHandshake(url, performance.now(), isSuccess);
  const handshake = transport.ready.then(
    () => finishHandshake(true),
    () => finishHandshake(false),
  );
  const readDatagrams = async () => {
    await transport.ready;
    onOpen();
    const reader = datagrams.readable.getReader();
    for (let read = await reader.read(); !read.done; read = await reader.read()) {
      handshakeBudget.recordDatagram(performance.now());
      onDatagram(read.value);
    }
  };
  readDatagrams().catch(() => transport.close());
  transport.closed.then(onClose, onClose);
  return {
    sendDatagram(datagram) {
      if ((writer.desiredSize ?? 0) > -MAX_QUEUED_DATAGRAMS) writer.write(datagram).catch(() => {});
    },
    // Abandoning a handshake would count as its failure.
    close: () => handshake.then(() => transport.close()),
  };
}

/** Behaves like a UDP socket: it connects when it sends, and drops what it cannot send. */
export class MixerSocket {
  #url;
  #certificates;
  #webSockets;
  #onDatagram;
  /** @type {"idle" | "connecting" | "open" | "closed"} */
  #state = "idle";
  /** @type {Connection | undefined} */
  #connection;
  #connectTime = -Infinity;
  /** The newest datagram that was sent while connecting. */
  #heldDatagram = new Uint8Array();

  /**
   * @param {string} url https for WebTransport, or ws or wss.
   * @param {CertificateCache} certificates
   * @param {WebSocketConnector} webSockets
   * @param {(datagram: Uint8Array) => void} onDatagram
   */
  constructor(url, certificates, webSockets, onDatagram) {
    this.#url = url;
    this.#certificates = certificates;
    this.#webSockets = webSockets;
    this.#onDatagram = onDatagram;
  }

  /** @param {Uint8Array<ArrayBuffer>} datagram */
  sendDatagram(datagram) {
    if (this.#state === "open") return this.#connection?.sendDatagram(datagram);
    this.#heldDatagram = datagram;
    if (this.#state !== "idle" || performance.now() - this.#connectTime < RECONNECT_INTERVAL_MS) {
      return;
    }
    this.#state = "connecting";
    this.#connectTime = performance.now();
    // A constructor throws if the browser lacks the transport or the page may not use it.
    this.#connect().catch(() => this.#setState("idle"));
  }

  close() {
    this.#state = "closed";
    this.#connection?.close();
  }

  /** @param {"idle" | "open"} state */
  #setState(state) {
    if (this.#state !== "closed") this.#state = state;
  }

  async #connect() {
    const handlers = {
      onOpen: () => {
        this.#setState("open");
        this.sendDatagram(this.#heldDatagram);
      },
      onDatagram: this.#onDatagram,
      onClose: () => this.#setState("idle"),
    };
    if (this.#url.startsWith("ws")) {
      this.#connection = this.#webSockets.connect(this.#url, handlers);
      return;
    }
    const hashes = "WebTransport" in globalThis && (await this.#certificates.getHashes());
    const mayConnect =
      hashes &&
      this.#state !== "closed" &&
      handshakeBudget.tryStartHandshake(this.#url, performance.now());
    if (!mayConnect) return handlers.onClose();
    this.#connection = connectWebTransport(this.#url, hashes, handlers);
  }
}
