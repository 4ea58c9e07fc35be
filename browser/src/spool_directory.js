/** @import { RecoveredFile, SyncAccessHandle } from "./internal.js" */

/** Has the format's version, so that no version touches another's files. */
const ROOT_NAME = "cuckoo-spool-v1";
/** A page that was just closed or reloaded can hold its lock a little longer. */
const LOCK_TIMEOUT_MS = 500;
const MAX_OPEN_FILES = 8;

/**
 * Returns a function that releases the lock, or null if another page keeps it. The browser
 * releases it too when this Worker ends.
 * @param {string} name
 * @returns {Promise<(() => void) | null>}
 */
function acquireLock(name) {
  return new Promise((resolve) => {
    const holdLock = () => new Promise((release) => resolve(() => release(null)));
    navigator.locks
      .request(name, { signal: AbortSignal.timeout(LOCK_TIMEOUT_MS) }, holdLock)
      .catch(() => resolve(null));
  });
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
  #ownName = crypto.randomUUID();
  /** @type {Map<string, FileSystemDirectoryHandle>} */
  #subdirectoriesByLogName = new Map();
  /** @type {Map<string, SyncAccessHandle>} */
  #openFiles = new Map();
  /** @type {(() => void)[]} */
  #lockReleasers = [];

  /** @param {FileSystemDirectoryHandle} directory */
  constructor(directory) {
    this.#directory = directory;
  }

  /** @param {string} spoolName */
  static async open(spoolName) {
    let handle = await navigator.storage.getDirectory();
    for (const name of [ROOT_NAME, spoolName]) {
      handle = await handle.getDirectoryHandle(name, { create: true });
    }
    const spool = new SpoolDirectory(handle);
    const names = [];
    for await (const name of handle.keys()) names.push(name);
    if (!(await spool.#lockSubdirectory(spool.#ownName))) throw new Error("no Web Lock");
    await Promise.all(names.map((name) => spool.#recoverSubdirectory(name)));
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

  /** @param {string} name */
  async #lockSubdirectory(name) {
    const releaseLock = await acquireLock(`${ROOT_NAME}/${name}`);
    if (releaseLock) this.#lockReleasers.push(releaseLock);
    return releaseLock !== null;
  }

  /** @param {string} subdirectoryName */
  async #recoverSubdirectory(subdirectoryName) {
    if (!(await this.#lockSubdirectory(subdirectoryName))) return;
    try {
      const subdirectory = await this.#directory.getDirectoryHandle(subdirectoryName);
      const names = [];
      for await (const name of subdirectory.keys()) names.push(name);
      if (names.length === 0) await this.#directory.removeEntry(subdirectoryName);
      for (const name of names) {
        this.#subdirectoriesByLogName.set(getLogName(name), subdirectory);
        const content = await subdirectory
          .getFileHandle(name)
          .then((handle) => handle.getFile())
          .then(async (file) => ({ bytes: new Uint8Array(await file.arrayBuffer()) }))
          .catch((error) => ({ error: `cannot read the spool's file ${name}: ${error}` }));
        this.recoveredFiles.push({ name, ...content });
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
