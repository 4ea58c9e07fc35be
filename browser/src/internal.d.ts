// What the page, the two Workers, the AudioWorklet and the module exchange.

/** JSON with a "type". src/client/wasm/browser_client.cpp reads and writes the fields. */
export type Message = Record<string, any>;

/** Of src/client/wasm/exports.cpp. */
export interface ModuleExports {
  __wasm_call_ctors(): void;
  __wasm_init_tls(address: number): void;
  _emscripten_stack_restore(address: number): void;
  create_client(): void;
  reserve_input(byteCount: number): number;
  receive_message(jsonSize: number): void;
  receive_datagram(): void;
  record_mute(): void;
  poll_client(): number;
  get_audio_thread_memory_start(): number;
  get_audio_thread_memory_end(): number;
  get_audio_input(): number;
  get_audio_output(): number;
  process_audio(
    inputLatencyMs: number,
    outputLatencyMs: number,
    isMuted: number,
    hasMicrophone: number,
    sampleCount: number,
  ): number;
  get_backing_position(): number;
}

/** Each is one atomic value in shared memory. */
export interface SharedState {
  isMuted: Int32Array;
  /** Since the last audio callback, because a mute can begin and end between two. */
  wasMuted: Int32Array;
  /** The browser's figures. */
  inputLatencyUs: Int32Array;
  outputLatencyUs: Int32Array;
  /** In samples at 48 kHz, or -1. */
  backingPosition: Int32Array;
  /** 0 while the microphone's track has ended or is muted by the system. */
  hasMicrophone: Int32Array;
  inputGapCount: Int32Array;
  isPageClosing: Int32Array;
  /** Set once the spool's files have everything that the closed client captured. */
  isSpoolClosed: Int32Array;
}

export interface SessionOptions {
  coordinators: string[];
  spoolName: string;
  /** How long to wait for the files of a run that has ended, and that a slow disk still writes. */
  closingRunTimeoutMs: number;
}

export interface Runtime {
  module: WebAssembly.Module;
  memory: WebAssembly.Memory;
  shared: SharedState;
}

export interface RecoveredFile {
  /** Empty if a directory could not be read. */
  name: string;
  bytes?: Uint8Array;
  error?: string;
}

export interface SyncAccessHandle {
  getSize(): number;
  write(bytes: Uint8Array, options: { at: number }): number;
  flush(): void;
  close(): void;
}
