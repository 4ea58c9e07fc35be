/** @import { Timing } from "./types.js" */

/** For the input and for the output, as kMaxDeviceLatency. */
export const MAX_LATENCY_MS = 500;

/**
 * Chooses the device's latency, and knows whether that is verified. A browser's own figure is off
 * by tens of milliseconds, and an underrun changes the real latency by an amount that nothing
 * reports. So only a calibration verifies it, and only until the next disturbance.
 */
export class LatencyTracker {
  #reported = { inputMs: 0, outputMs: 0 };
  /** @type {number | null} */
  #roundTripMs = null;
  /** @type {Timing["reason"]} */
  #reason = "not_calibrated";
  /** The last disturbance since the last calibration began. @type {Timing["reason"]} */
  #disturbance = null;

  /** @param {{ inputMs: number, outputMs: number }} reported The browser's figures. */
  setReportedLatency(reported) {
    this.#reported = reported;
  }

  /** @param {"underrun" | "device_changed"} reason */
  recordDisturbance(reason) {
    this.#disturbance = reason;
    this.#reason ??= reason;
  }

  beginCalibration() {
    this.#disturbance = null;
  }

  /** @param {number} roundTripMs */
  finishCalibration(roundTripMs) {
    this.#roundTripMs = roundTripMs;
    this.#reason = this.#disturbance;
  }

  /** @param {number} roundTripMs */
  setRoundTrip(roundTripMs) {
    this.#roundTripMs = roundTripMs;
    this.#reason = "set_by_app";
  }

  /** Only the sum places the voice, so the browser's output latency is kept where it fits. */
  getLatency() {
    const { inputMs, outputMs } = this.#reported;
    const sumMs = Math.min(this.#roundTripMs ?? inputMs + outputMs, 2 * MAX_LATENCY_MS);
    const chosenMs = Math.max(Math.min(outputMs, sumMs, MAX_LATENCY_MS), sumMs - MAX_LATENCY_MS);
    return { inputMs: sumMs - chosenMs, outputMs: chosenMs };
  }

  /** @returns {Timing} */
  getTiming() {
    const { inputMs, outputMs } = this.getLatency();
    const reason = this.#reason;
    return { isVerified: reason === null, reason, roundTripMs: inputMs + outputMs };
  }
}
