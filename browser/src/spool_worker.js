// Applies the session's file operations in order. It is a Worker of its own because a sync blocks.
/** @import { Message, SharedState } from "./internal.js" */

import { SpoolDirectory } from "./spool_directory.js";

/**
 * @param {MessagePort} port To the session's Worker.
 * @param {SharedState} shared
 */
function serveSession(port, shared) {
  /** @type {SpoolDirectory | undefined} */
  let directory;
  let lastOperation = Promise.resolve();

  /** @param {Message} message */
  const applyOperation = async ({ type, requestId, name, bytes, requiresSync, ...fields }) => {
    if (type === "open") {
      try {
        directory = await SpoolDirectory.open(fields.spoolName);
        port.postMessage({ start: fields.start, files: directory.recoveredFiles.splice(0) });
      } catch (error) {
        const text = `the origin private file system is unavailable: ${error}`;
        port.postMessage({ start: fields.start, files: [], error: text });
      }
    } else if (type === "appendFile") {
      try {
        await directory?.appendToFile(name, bytes);
        // The browser ends a closing page soon, so it is more urgent to write what is queued.
        if (requiresSync && !Atomics.load(shared.isPageClosing, 0)) await directory?.syncFile(name);
        port.postMessage({ type: "reply", requestId });
      } catch (error) {
        port.postMessage({ type: "reply", requestId, error: `cannot write the spool: ${error}` });
      }
    } else if (type === "removeFile") {
      // A file that stays is uploaded again, which has no effect.
      if (!Atomics.load(shared.isPageClosing, 0)) await directory?.removeFile(name).catch(() => {});
    } else {
      Atomics.store(shared.isSpoolClosed, 0, 1);
      try {
        directory?.close();
      } finally {
        postMessage({ type: "spoolClosed" });
      }
    }
  };
  port.onmessage = ({ data }) => {
    lastOperation = lastOperation.then(() => applyOperation(data));
  };
}

onmessage = ({ data }) => serveSession(data.port, data.shared);
