// Runs the module's audio path. It imports nothing, because bundlers copy a worklet's file as it is.
/** @import { ModuleExports, Runtime } from "./internal.js" */

/**
 * @type {{
 *   registerProcessor: (name: string, processorClass: Function) => void,
 *   AudioWorkletProcessor: new () => { port: MessagePort },
 * }}
 */
const scope = /** @type {any} */ (globalThis);

class CuckooProcessor extends scope.AudioWorkletProcessor {
  #exports;
  #memory;
  #shared;
  /** The backing track's left and right channel, at 48 kHz. */
  #backing = [new Float32Array(), new Float32Array()];
  /** @type {MessagePort | undefined} */
  #sessionPort;
  #samples;
  #detectsInputGaps;
  #wasInputSilent = true;
  #isClosed = false;

  /** @param {{ processorOptions: Runtime & { detectsInputGaps: boolean } }} nodeOptions */
  constructor({ processorOptions: { module, memory, shared, ...options } }) {
    super();
    /** @type {WebAssembly.Imports} */
    const imports = {};
    for (const { module: group, name, kind } of WebAssembly.Module.imports(module)) {
      const abort = () => {
        throw new Error(`the audio thread called ${name}`);
      };
      const implementation = name === "read_backing" ? this.#readBacking.bind(this) : abort;
      (imports[group] ??= {})[name] = kind === "memory" ? memory : implementation;
    }
    const { exports } = new WebAssembly.Instance(module, imports);
    this.#exports = /** @type {ModuleExports} */ (/** @type {unknown} */ (exports));
    this.#exports._emscripten_stack_restore(this.#exports.get_audio_thread_memory_end());
    this.#exports.__wasm_init_tls(this.#exports.get_audio_thread_memory_start());
    this.#memory = memory;
    // Shared memory does not move when it grows, and the audio path's objects already exist.
    this.#samples = new Float32Array(this.#memory.buffer);
    this.#shared = shared;
    this.#detectsInputGaps = options.detectsInputGaps;
    this.port.onmessage = ({ data }) => {
      this.#sessionPort = data.sessionPort ?? this.#sessionPort;
      this.#backing = data.backing ?? this.#backing;
      this.#isClosed ||= data.isClosed;
    };
  }

  /**
   * @param {Float32Array[][]} inputs
   * @param {Float32Array[][]} outputs
   */
  process(inputs, outputs) {
    const [left, right] = outputs[0];
    const shared = this.#shared;
    const samples = this.#samples;
    const inputIndex = this.#exports.get_audio_input() / 4;
    if (inputs[0].length > 0) samples.set(inputs[0][0], inputIndex);
    else samples.fill(0, inputIndex, inputIndex + left.length);
    if (this.#detectsInputGaps) this.#detectInputGap(inputIndex, left.length);
    const wakesSession = this.#exports.process_audio(
      Atomics.load(shared.inputLatencyUs, 0) / 1000,
      Atomics.load(shared.outputLatencyUs, 0) / 1000,
      Atomics.exchange(shared.wasMuted, 0, 0) | Atomics.load(shared.isMuted, 0),
      Atomics.load(shared.hasMicrophone, 0),
      left.length,
    );
    const outputIndex = this.#exports.get_audio_output() / 4;
    for (let i = 0; i < left.length; i++) {
      left[i] = samples[outputIndex + 2 * i];
      right[i] = samples[outputIndex + 2 * i + 1];
    }
    Atomics.store(shared.backingPosition, 0, this.#exports.get_backing_position());
    if (wakesSession) this.#sessionPort?.postMessage(null);
    return !this.#isClosed;
  }

  /**
   * When the microphone is late, the browser inserts zeros, which delays all later input. A real
   * microphone has noise.
   * @param {number} inputIndex
   * @param {number} sampleCount
   */
  #detectInputGap(inputIndex, sampleCount) {
    let isSilent = true;
    for (let i = 0; i < sampleCount && isSilent; i++)
      isSilent = this.#samples[inputIndex + i] === 0;
    if (isSilent && !this.#wasInputSilent) Atomics.add(this.#shared.inputGapCount, 0, 1);
    this.#wasInputSilent = isSilent;
  }

  /**
   * @param {number} position
   * @param {number} rightGain
   * @param {number} address
   * @param {number} sampleCount
   */
  #readBacking(position, rightGain, address, sampleCount) {
    const left = this.#backing[0];
    const right = this.#backing[1];
    const count = Math.min(sampleCount, left.length - position);
    for (let i = 0; i < count; i++) {
      this.#samples[address / 4 + i] = (left[position + i] + rightGain * right[position + i]) / 2;
    }
  }
}

scope.registerProcessor("cuckoo-stage-client", CuckooProcessor);
