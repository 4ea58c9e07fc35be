/** @import { Connection, ConnectionHandlers } from "./sockets.js" */

const MAX_QUEUED_BYTES = 8192;

/**
 * @param {string} url
 * @param {ConnectionHandlers} handlers
 * @returns {Connection}
 */
export function connectWebSocket(url, { onOpen, onDatagram, onClose }) {
  const socket = new WebSocket(url);
  socket.binaryType = "arraybuffer";
  socket.onopen = onOpen;
  socket.onmessage = ({ data }) => onDatagram(new Uint8Array(data));
  socket.onclose = onClose;
  return {
    sendDatagram(datagram) {
      if (socket.readyState === WebSocket.OPEN && socket.bufferedAmount < MAX_QUEUED_BYTES) {
        socket.send(datagram);
      }
    },
    close: () => socket.close(),
  };
}

/** Opens WebSockets in this Worker, or in websocket_worker.js once that has answered. */
export class WebSocketConnector {
  /** @type {MessagePort | undefined} */
  #port;
  /** @type {Map<number, ConnectionHandlers>} */
  #handlersById = new Map();
  #lastId = 0;

  /** @param {MessagePort} port */
  useWorker(port) {
    port.onmessage = ({ data: { type, id, datagram } }) => {
      const handlers = this.#handlersById.get(id);
      if (type === "ready") this.#port = port;
      else if (type === "open") handlers?.onOpen();
      else if (type === "datagram") handlers?.onDatagram(datagram);
      else if (this.#handlersById.delete(id)) handlers?.onClose();
    };
  }

  /**
   * @param {string} url
   * @param {ConnectionHandlers} handlers
   * @returns {Connection}
   */
  connect(url, handlers) {
    const port = this.#port;
    if (!port) return connectWebSocket(url, handlers);
    const id = ++this.#lastId;
    this.#handlersById.set(id, handlers);
    port.postMessage({ type: "connect", id, url });
    return {
      sendDatagram: (datagram) => port.postMessage({ type: "datagram", id, datagram }),
      close: () => port.postMessage({ type: "close", id }),
    };
  }
}
