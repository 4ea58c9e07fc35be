/** @import { Session } from "./session.js" */
/** @import { ClientOptions } from "./types.js" */

import { CuckooError } from "./errors.js";
import { Microphone } from "./microphone.js";

export const SAMPLE_RATE_HZ = 48000;
const DEVICE_RATES_HZ = [44100, SAMPLE_RATE_HZ];
/** Beyond the device's buffer. In Chromium, stalls of 60 ms changed the latency, and 30 ms did not. */
const MAX_CALLBACK_DELAY_MS = 30;
/** For browsers that do not report it. */
const DEFAULT_INPUT_LATENCY_MS = 10;
const DEFAULT_OUTPUT_LATENCY_MS = 40;

/** @param {AudioContext} context */
function readOutputLatencyMs(context) {
  // Reading outputLatency can deadlock the page with the audio thread: CHECK-13 in journal/bugs/.
  const isFirefoxOnLinux = /\(X11;.*\bFirefox\//.test(navigator.userAgent);
  const latency = isFirefoxOnLinux ? undefined : context.outputLatency;
  return latency === undefined ? DEFAULT_OUTPUT_LATENCY_MS : 1000 * latency;
}

function createContext() {
  const context = new AudioContext({ latencyHint: "interactive" });
  if (DEVICE_RATES_HZ.includes(context.sampleRate)) return context;
  context.close();
  return new AudioContext({ latencyHint: "interactive", sampleRate: SAMPLE_RATE_HZ });
}

/**
 * Returns copies of the left and right channel at SAMPLE_RATE_HZ.
 * @param {AudioBuffer} track
 */
async function convertBacking(track) {
  if (track.sampleRate !== SAMPLE_RATE_HZ || track.numberOfChannels > 2) {
    const length = Math.ceil(track.duration * SAMPLE_RATE_HZ);
    const context = new OfflineAudioContext(2, length, SAMPLE_RATE_HZ);
    const source = new AudioBufferSourceNode(context, { buffer: track });
    source.connect(context.destination);
    source.start();
    track = await context.startRendering();
  }
  const left = track.getChannelData(0).slice();
  return [left, track.numberOfChannels === 1 ? left : track.getChannelData(1).slice()];
}

/** The microphone, the AudioContext and the worklet between them. */
export class AudioDevice {
  /**
   * Called when the latency has probably changed. Browsers report that late or never, so it is only
   * a hint for the singer.
   * @type {(reason: "underrun" | "device_changed") => void}
   */
  onDisturbance = () => {};
  /** @type {AudioWorkletNode | undefined} */
  node;
  #ownsContext;
  #listeners = new AbortController();
  #underrunCount = 0;
  #backingVersion = 0;

  /** @param {ClientOptions} options */
  constructor({ microphone, audioContext }) {
    const context = microphone instanceof AudioNode ? microphone.context : audioContext;
    if (
      context &&
      !(context instanceof AudioContext && DEVICE_RATES_HZ.includes(context.sampleRate))
    ) {
      throw new CuckooError("invalid_argument", "audioContext must run at 44100 or 48000 Hz");
    }
    this.#ownsContext = !context;
    /** @type {AudioContext & { playbackStats?: { underrunEvents: number } }} */
    this.context = context ?? createContext();
    this.microphone = new Microphone(this.context);
  }

  /** @param {Session} session */
  async connectSession(session) {
    const { context } = this;
    await context.audioWorklet.addModule(new URL("./audio_worklet.js", import.meta.url));
    const node = new AudioWorkletNode(context, "cuckoo-stage-client", {
      channelCount: 1,
      channelCountMode: "explicit",
      outputChannelCount: [2],
      processorOptions: { ...session.runtime, detectsInputGaps: Boolean(this.microphone.track) },
    });
    node.onprocessorerror = () => session.close(new CuckooError("internal", "the worklet failed"));
    const { port1, port2 } = new MessageChannel();
    node.port.postMessage({ sessionPort: port1 }, [port1]);
    session.postMessage({ type: "connectAudio", port: port2 }, [port2]);
    this.microphone.connect(node);
    node.connect(context.destination);
    this.node = node;

    /** @type {(target: EventTarget | undefined, name: string) => void} */
    const watchEvent = (target, name) =>
      target?.addEventListener(name, () => this.onDisturbance("device_changed"), {
        signal: this.#listeners.signal,
      });
    watchEvent(navigator.mediaDevices, "devicechange");
    for (const name of ["statechange", "sinkchange"]) watchEvent(context, name);
    // Without a user's gesture this stays pending until the app resumes the context.
    context.resume().catch(() => {});
    return node;
  }

  /**
   * Looks for underruns, and gives the worklet the browser's figures for the latency.
   * @param {import("./internal.js").SharedState} shared
   * @param {number} callbackDelayMs The longest since the last call.
   */
  updateLatency(shared, callbackDelayMs) {
    const { context } = this;
    const { totalFrames = 0, deliveredFrames = 0 } = this.microphone.track?.stats ?? {};
    const droppedInputCount = totalFrames - deliveredFrames;
    const count =
      Atomics.load(shared.inputGapCount, 0) +
      (context.playbackStats?.underrunEvents ?? 0) +
      droppedInputCount;
    const hasStalled = callbackDelayMs > 1000 * context.baseLatency + MAX_CALLBACK_DELAY_MS;
    if (count > this.#underrunCount || hasStalled) this.onDisturbance("underrun");
    this.#underrunCount = count;
    // They fluctuate, and a change in mid-song would move the voice.
    if (Atomics.load(shared.backingPosition, 0) >= 0) return;
    /** @type {MediaTrackSettings & { latency?: number } | undefined} */
    const settings = this.microphone.track?.getSettings();
    const inputMs = settings?.latency ? 1000 * settings.latency : DEFAULT_INPUT_LATENCY_MS;
    const outputMs = 1000 * context.baseLatency + readOutputLatencyMs(context);
    Atomics.store(shared.inputLatencyUs, 0, settings ? 1000 * inputMs : 0);
    Atomics.store(shared.outputLatencyUs, 0, 1000 * outputMs);
  }

  /** @param {AudioBuffer | null} track */
  async setBacking(track) {
    if (track !== null && !(track instanceof AudioBuffer)) {
      throw new CuckooError("invalid_argument", "track must be an AudioBuffer or null");
    }
    const version = ++this.#backingVersion;
    const backing = track ? await convertBacking(track) : [new Float32Array(), new Float32Array()];
    if (version !== this.#backingVersion) return;
    this.node?.port.postMessage({ backing }, [...new Set(backing.map(({ buffer }) => buffer))]);
  }

  close() {
    this.#listeners.abort();
    this.microphone.close();
    this.node?.port.postMessage({ isClosed: true });
    this.node?.disconnect();
    if (this.#ownsContext) this.context.close().catch(() => {});
  }
}
