/** @import { EchoStatus } from "./internal.js" */
/** @import { Timing } from "./types.js" */

/** For the input and for the output, as kMaxDeviceLatency. */
export const MAX_LATENCY_MS = 500;
/** A correction fades the voice for 4 ms, so during a song a smaller error is left as it is. */
const MIN_SONG_CORRECTION_MS = 2;

/**
 * Chooses the device's latency: the last measured one, or else the browser's figure, which is off
 * by tens of milliseconds. Whether it is verified is decided by the module's EchoMonitor alone.
 */
export class LatencyTracker {
  /** The singer's correction. */
  offsetMs = 0;
  #reported = { inputMs: 0, outputMs: 0 };
  /** @type {number | null} */
  #measuredMs = null;
  /** Why the latency in use is in doubt, for when it is not verified. @type {Timing["reason"]} */
  #reason = "not_calibrated";
  /** @type {Omit<EchoStatus, "leakGainDb" | "voiceGainDb">} */
  #echo = { isVerified: false, roundTripMs: null, unverifiedFromMs: null };

  /** @param {{ inputMs: number, outputMs: number }} reported The browser's figures. */
  setReportedLatency(reported) {
    this.#reported = reported;
  }

  /** @param {"underrun" | "device_changed"} reason */
  recordDisturbance(reason) {
    if (this.#measuredMs !== null) this.#reason = reason;
  }

  /**
   * @param {EchoStatus} echo
   * @param {boolean} isInSong
   */
  recordEcho(echo, isInSong) {
    this.#echo = echo;
    if (echo.roundTripMs === null) return;
    this.#reason = "not_measured";
    const errorMs = Math.abs(echo.roundTripMs - (this.#measuredMs ?? Infinity));
    if (!isInSong || errorMs >= MIN_SONG_CORRECTION_MS) this.#measuredMs = echo.roundTripMs;
  }

  /** Only the sum places the voice, so the browser's output latency is kept where it fits. */
  getLatency() {
    const { inputMs, outputMs } = this.#reported;
    const correctedMs = (this.#measuredMs ?? inputMs + outputMs) + this.offsetMs;
    const sumMs = Math.max(0, Math.min(correctedMs, 2 * MAX_LATENCY_MS));
    const chosenMs = Math.max(Math.min(outputMs, sumMs, MAX_LATENCY_MS), sumMs - MAX_LATENCY_MS);
    return { inputMs: sumMs - chosenMs, outputMs: chosenMs };
  }

  /** @returns {Timing} */
  getTiming() {
    const { inputMs, outputMs } = this.getLatency();
    const { isVerified, unverifiedFromMs } = this.#echo;
    const { offsetMs } = this;
    const reason = isVerified ? null : offsetMs === 0 ? this.#reason : "set_by_app";
    return { isVerified, reason, roundTripMs: inputMs + outputMs, offsetMs, unverifiedFromMs };
  }
}
