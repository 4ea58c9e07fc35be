/** @import { Message, ModuleExports, Runtime } from "./internal.js" */

const PAGE_BYTES = 65536;

/**
 * The part of WASI and of Emscripten's runtime that the module's C and C++ libraries call.
 * @param {WebAssembly.Memory} memory
 * @param {(address: number, size: number) => Uint8Array} copyBytes
 * @returns {Record<string, Function>}
 */
function createSystemImports(memory, copyBytes) {
  const getView = () => new DataView(memory.buffer);
  return {
    /** @type {(byteCount: number) => boolean} */
    emscripten_resize_heap: (byteCount) => {
      try {
        memory.grow(Math.ceil((byteCount - memory.buffer.byteLength) / PAGE_BYTES) + 16);
        return true;
      } catch {
        return false;
      }
    },
    /** @type {(address: number, size: number) => number} */
    random_get: (address, size) => {
      new Uint8Array(memory.buffer).set(crypto.getRandomValues(new Uint8Array(size)), address);
      return 0;
    },
    /** @type {(countAddress: number, sizeAddress: number) => number} */
    environ_sizes_get: (countAddress, sizeAddress) => {
      for (const address of [countAddress, sizeAddress]) getView().setUint32(address, 0);
      return 0;
    },
    environ_get: () => 0,
    /** @type {(descriptor: number, vectors: number, count: number, result: number) => number} */
    fd_write: (_descriptor, vectors, count, result) => {
      const view = getView();
      const parts = Array.from({ length: count }, (_, index) => {
        const vector = vectors + 8 * index;
        return copyBytes(view.getUint32(vector, true), view.getUint32(vector + 4, true));
      });
      const bytes = new Uint8Array(parts.flatMap((part) => [...part]));
      console.error(new TextDecoder().decode(bytes));
      view.setUint32(result, bytes.length, true);
      return 0;
    },
    /** @type {(address: number) => bigint} */
    _timegm_js: (address) => {
      const [second, minute, hour, day, month, year] = new Int32Array(memory.buffer, address, 6);
      return BigInt(Date.UTC(1900 + year, month, day, hour, minute, second) / 1000);
    },
    // The module uses only UTC.
    _tzset_js: () => {},
    emscripten_get_now: () => performance.now(),
  };
}

/** The session Worker's instance of the module. Calls into it must not be nested. */
export class WasmInstance {
  #memory;
  #exports;

  /**
   * @param {Runtime} runtime
   * @param {(message: Message, bytes: Uint8Array<ArrayBuffer>) => void} handleMessage
   * @param {(socketId: number, bytes: Uint8Array<ArrayBuffer>) => void} sendDatagram
   */
  constructor({ module, memory }, handleMessage, sendDatagram) {
    const decoder = new TextDecoder();
    /** @type {(address: number, size: number) => Uint8Array<ArrayBuffer>} */
    const copyBytes = (address, size) => new Uint8Array(memory.buffer, address, size).slice();
    /** @type {Record<string, Function>} */
    const functions = {
      ...createSystemImports(memory, copyBytes),
      read_monotonic_ms: () => performance.now(),
      read_unix_ms: () => Date.now(),
      /** @type {(json: number, jsonSize: number, bytes: number, byteCount: number) => void} */
      post_message: (json, jsonSize, bytes, byteCount) =>
        handleMessage(
          JSON.parse(decoder.decode(copyBytes(json, jsonSize))),
          copyBytes(bytes, byteCount),
        ),
      /** @type {(socketId: number, bytes: number, byteCount: number) => void} */
      send_datagram: (socketId, bytes, byteCount) =>
        sendDatagram(socketId, copyBytes(bytes, byteCount)),
    };
    /** @type {WebAssembly.Imports} */
    const imports = {};
    for (const { module: group, name, kind } of WebAssembly.Module.imports(module)) {
      const abort = () => {
        throw new Error(`the WebAssembly module called ${name}`);
      };
      (imports[group] ??= {})[name] = kind === "memory" ? memory : (functions[name] ?? abort);
    }
    const { exports } = new WebAssembly.Instance(module, imports);
    this.#memory = memory;
    this.#exports = /** @type {ModuleExports} */ (/** @type {unknown} */ (exports));
    this.#exports.__wasm_call_ctors();
    this.#exports.create_client();
  }

  /**
   * @param {Message} message
   * @param {Uint8Array} bytes
   */
  receiveMessage(message, bytes) {
    const json = new TextEncoder().encode(JSON.stringify(message));
    const input = this.#reserveInput(json.length + bytes.length);
    input.set(json);
    input.set(bytes, json.length);
    this.#exports.receive_message(json.length);
  }

  /** @param {Uint8Array} bytes */
  receiveDatagram(bytes) {
    this.#reserveInput(bytes.length).set(bytes);
    this.#exports.receive_datagram();
  }

  /** Tells the module that the app is muted, which the worklet does only while it runs. */
  recordMute() {
    this.#exports.record_mute();
  }

  /** Returns the value of `performance.now()` at which to call it again. */
  poll() {
    return this.#exports.poll_client();
  }

  /** @param {number} size */
  #reserveInput(size) {
    const address = this.#exports.reserve_input(size);
    return new Uint8Array(this.#memory.buffer, address, size);
  }
}
