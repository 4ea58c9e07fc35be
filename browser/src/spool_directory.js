/** @import { RecoveredFile, SyncAccessHandle } from "./internal.js" */

import { lockSubdirectory, ROOT_NAME } from "./spool_locks.js";

const MAX_OPEN_FILES = 8;
/** Each read is three round trips to the browser's process, and a spool can have 20,000 files. */
const MAX_PENDING_READS = 64;

/**
 * @param {FileSystemDirectoryHandle} directory
 * @param {string} name
 * @returns {Promise<RecoveredFile>}
 */
function readFile(directory, name) {
  return directory
    .getFileHandle(name)
    .then((handle) => handle.getFile())
    .then(async (file) => ({ name, bytes: new Uint8Array(await file.arrayBuffer()) }))
    .catch((error) => ({ name, error: `cannot read the spool's file ${name}: ${error}` }));
}

/** @param {string} fileName */
function getLogName(fileName) {
  return fileName.split("-")[0];
}

/**
 * One page's part of a spool in the origin private file system. Each run has a subdirectory, and a
 * Web Lock on it. A run also takes over the subdirectories that no running page has locked. Only
 * one call may be pending at a time.
 */
export class SpoolDirectory {
  /** @type {RecoveredFile[]} */
  recoveredFiles = [];
  #directory;
  #ownName;
  /** @type {Map<string, FileSystemDirectoryHandle>} */
  #subdirectoriesByLogName = new Map();
  /** @type {Map<string, SyncAccessHandle>} */
  #openFiles = new Map();
  /** @type {(() => void)[]} */
  #lockReleasers = [];

  /**
   * @param {FileSystemDirectoryHandle} directory
   * @param {string} runId
   */
  constructor(directory, runId) {
    this.#directory = directory;
    this.#ownName = runId;
  }

  /**
   * @param {string} spoolName
   * @param {string} runId
   * @param {number} closingRunTimeoutMs
   */
  static async open(spoolName, runId, closingRunTimeoutMs) {
    let handle = await navigator.storage.getDirectory();
    for (const name of [ROOT_NAME, spoolName]) {
      handle = await handle.getDirectoryHandle(name, { create: true });
    }
    const spool = new SpoolDirectory(handle, runId);
    const names = [];
    for await (const name of handle.keys()) names.push(name);
    if (!(await spool.#lockSubdirectory(runId, 0))) throw new Error("no Web Lock");
    await Promise.all(names.map((name) => spool.#recoverSubdirectory(name, closingRunTimeoutMs)));
    return spool;
  }

  /**
   * @param {string} name
   * @param {Uint8Array} bytes
   */
  async appendToFile(name, bytes) {
    const file = this.#openFiles.get(name) ?? (await this.#openFile(name));
    if (file.write(bytes, { at: file.getSize() }) !== bytes.length) throw new Error("short write");
  }

  /** @param {string} name */
  async syncFile(name) {
    (this.#openFiles.get(name) ?? (await this.#openFile(name))).flush();
  }

  /** @param {string} name */
  async removeFile(name) {
    this.#closeFile(name);
    await (await this.#getSubdirectory(name)).removeEntry(name);
  }

  close() {
    for (const name of this.#openFiles.keys()) this.#closeFile(name);
    for (const releaseLock of this.#lockReleasers) releaseLock();
  }

  /**
   * @param {string} name
   * @param {number} timeoutMs
   */
  async #lockSubdirectory(name, timeoutMs) {
    const releaseLock = await lockSubdirectory(name, this.#ownName, timeoutMs);
    if (releaseLock) this.#lockReleasers.push(releaseLock);
    return releaseLock !== null;
  }

  /**
   * @param {string} subdirectoryName
   * @param {number} timeoutMs
   */
  async #recoverSubdirectory(subdirectoryName, timeoutMs) {
    try {
      if (!(await this.#lockSubdirectory(subdirectoryName, timeoutMs))) return;
      const subdirectory = await this.#directory.getDirectoryHandle(subdirectoryName);
      const names = [];
      for await (const name of subdirectory.keys()) names.push(name);
      if (names.length === 0) await this.#directory.removeEntry(subdirectoryName);
      for (const name of names) this.#subdirectoriesByLogName.set(getLogName(name), subdirectory);
      while (names.length > 0) {
        const reads = names
          .splice(0, MAX_PENDING_READS)
          .map((name) => readFile(subdirectory, name));
        this.recoveredFiles.push(...(await Promise.all(reads)));
      }
    } catch (error) {
      // Another page has removed it since it was listed.
      if (error instanceof DOMException && error.name === "NotFoundError") return;
      this.recoveredFiles.push({ name: "", error: `cannot list the spool's files: ${error}` });
    }
  }

  /**
   * A new file of a recovered log goes beside the log's other files.
   * @param {string} fileName
   */
  async #getSubdirectory(fileName) {
    return (
      this.#subdirectoriesByLogName.get(getLogName(fileName)) ??
      this.#directory.getDirectoryHandle(this.#ownName, { create: true })
    );
  }

  /** @param {string} name */
  async #openFile(name) {
    const [oldestName] = this.#openFiles.keys();
    if (this.#openFiles.size >= MAX_OPEN_FILES) this.#closeFile(oldestName);
    const subdirectory = await this.#getSubdirectory(name);
    /** @type {FileSystemFileHandle & { createSyncAccessHandle?: () => Promise<SyncAccessHandle> }} */
    const handle = await subdirectory.getFileHandle(name, { create: true });
    if (!handle.createSyncAccessHandle) throw new Error("no createSyncAccessHandle");
    const file = await handle.createSyncAccessHandle();
    this.#openFiles.set(name, file);
    return file;
  }

  /** @param {string} name */
  #closeFile(name) {
    this.#openFiles.get(name)?.close();
    this.#openFiles.delete(name);
  }
}
