// A SharedWorker that holds the WebSockets of sessions, for a WebSocketConnector in each. A mixer
// closes the connections of a session that has ended without closing them.
/** @import { Connection } from "./sockets.js" */

import { connectWebSocket } from "./websockets.js";

/** @param {MessagePort} port */
function serveSession(port) {
  /** @type {Map<number, Connection>} */
  const connectionsById = new Map();

  /** @type {(id: number, url: string) => void} */
  const openConnection = (id, url) => {
    const onClose = () => {
      connectionsById.delete(id);
      port.postMessage({ type: "close", id });
    };
    try {
      const connection = connectWebSocket(url, {
        onOpen: () => port.postMessage({ type: "open", id }),
        onDatagram: (datagram) => port.postMessage({ type: "datagram", id, datagram }),
        onClose,
      });
      connectionsById.set(id, connection);
    } catch {
      onClose();
    }
  };
  port.onmessage = ({ data: { type, id, url, datagram } }) => {
    if (type === "connect") openConnection(id, url);
    else if (type === "datagram") connectionsById.get(id)?.sendDatagram(datagram);
    else connectionsById.get(id)?.close();
  };
  port.postMessage({ type: "ready" });
}

addEventListener("connect", (event) => serveSession(/** @type {MessageEvent} */ (event).ports[0]));
