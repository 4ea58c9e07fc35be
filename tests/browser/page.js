// The web app under test. It imports the installed package, and the tests call `window.app`.
import { createClient, uploadSpool } from "./node_modules/cuckoo-stage-client/src/index.js";
import { synthesizeNoiseTrack } from "./noise_track.js";

const FFT_SIZE = 8192;

window.app = {
  createClient,
  uploadSpool,
  events: [],

  /** Without `toneHz`, uses the microphone. `loopDelayMs` feeds the output back in its place. */
  async start({ coordinators, toneHz, loopDelayMs, loopGain = 1, sampleRate }) {
    const audioContext = new AudioContext({ sampleRate });
    let microphone;
    if (toneHz) {
      const oscillator = new OscillatorNode(audioContext, { frequency: toneHz });
      microphone = oscillator.connect(new GainNode(audioContext, { gain: 0.25 }));
      oscillator.start();
    } else if (loopDelayMs) {
      microphone = this.loop = new DelayNode(audioContext, { delayTime: loopDelayMs / 1000 });
    }
    this.client = await createClient({ coordinators, microphone, audioContext });
    if (loopDelayMs) {
      const speaker = new GainNode(audioContext, { gain: loopGain });
      this.client.outputNode.connect(speaker).connect(microphone);
    }
    this.analyser = new AnalyserNode(audioContext, { fftSize: FFT_SIZE, smoothingTimeConstant: 0 });
    this.client.outputNode.connect(this.analyser);
    for (const name of [
      "joined",
      "command",
      "timing",
      "leak",
      "deviceError",
      "spoolError",
      "ended",
    ]) {
      this.client.on(name, (value) => this.events.push({ name, value }));
    }
  },

  /** A loaded machine starves Chromium's audio output. The client rightly ends with that error. */
  async leaveRoom() {
    await this.client.leave().catch((error) => {
      const deviceError = this.events.find(({ name }) => name === "deviceError")?.value;
      const hasMissedFrames = /^\d+ frames were not captured/.test(error.message);
      if (error.message !== deviceError?.message && !hasMissedFrames) throw error;
    });
  },

  isToneAudible(toneHz) {
    const levelsDb = new Float32Array(FFT_SIZE / 2);
    this.analyser.getFloatFrequencyData(levelsDb);
    return levelsDb[Math.round((toneHz * FFT_SIZE) / this.client.audioContext.sampleRate)] > -35;
  },

  /** Sets a backing track at 44.1 kHz, which has the tone only in its left channel. */
  setBackingTone(toneHz, durationSeconds) {
    const sampleRate = 44100;
    const length = durationSeconds * sampleRate;
    const track = new AudioBuffer({ sampleRate, length, numberOfChannels: 2 });
    const getSample = (_, index) => 0.4 * Math.sin((2 * Math.PI * toneHz * index) / sampleRate);
    track.copyToChannel(Float32Array.from({ length }, getSample), 0);
    return this.client.setBacking(track);
  },

  setBackingNoise(durationSeconds) {
    const track = new AudioBuffer({ sampleRate: 48000, length: durationSeconds * 48000 });
    track.copyToChannel(synthesizeNoiseTrack(durationSeconds), 0);
    return this.client.setBacking(track);
  },

  runInAudioThread(source) {
    const url = URL.createObjectURL(new Blob([source], { type: "text/javascript" }));
    return this.client.audioContext.audioWorklet.addModule(url);
  },

  listErrorCodes(eventName) {
    return this.events.filter(({ name }) => name === eventName).map(({ value }) => value.code);
  },

  async stallAudioThread(durationMs) {
    const { audioContext } = this.client;
    const source = `registerProcessor("stall", class extends AudioWorkletProcessor {
      process() { for (const end = Date.now() + ${durationMs}; Date.now() < end; ); } });`;
    await this.runInAudioThread(source);
    new AudioWorkletNode(audioContext, "stall").connect(audioContext.destination);
  },

  /** Returns the code of the CuckooError with which `promise` rejects. */
  getErrorCode: (promise) =>
    promise.then(
      () => "success",
      (error) => (error.name === "CuckooError" ? error.code : String(error)),
    ),
};
