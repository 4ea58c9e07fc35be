import { classifyValue } from "./components.js";
import { createElement } from "./dom.js";

/** The failover promise holds up to this round trip. */
export const MAX_ROUND_TRIP_US = 180_000;
const BAD_PERCENT = 3;

/** @param {number} percent */
export function classifyPercent(percent) {
  return classifyValue(percent, 1, BAD_PERCENT);
}

/** @param {LinkReport} link */
export function classifyRoundTrip(link) {
  return classifyValue(link.round_trip_us, 120_000, MAX_ROUND_TRIP_US);
}

/** @param {number} percent */
export function renderPercent(percent) {
  const severity = classifyPercent(percent);
  return createElement(
    "span",
    { class: severity === "good" ? "" : severity },
    `${percent.toFixed(1)}%`,
  );
}

/**
 * Returns the percentages of the frames that `counts` covers.
 * @param {LinkCounts} counts
 * @param {number} playedCount The mixes that the member's app played meanwhile.
 */
export function computePercentages(counts, playedCount) {
  const { concealed_frames: concealedCount, playout_concealed_frames: playoutCount } = counts;
  const lateCount = Math.min(concealedCount, counts.late_frames);
  const scale = 100 / Math.max(1, counts.mixed_frames + concealedCount);
  return {
    uplink: scale * concealedCount,
    late: scale * lateCount,
    lost: scale * (concealedCount - lateCount),
    downlink: (100 * playoutCount) / Math.max(1, playedCount, playoutCount),
  };
}

/**
 * Returns the link's worst figure, as a multiple of the value from which that figure is red.
 * @param {LinkReport} link
 * @param {ReturnType<typeof computePercentages>} percentages
 */
export function computeImpairment(link, { uplink, downlink }) {
  return Math.max(Math.max(uplink, downlink) / BAD_PERCENT, link.round_trip_us / MAX_ROUND_TRIP_US);
}

/**
 * Names the link's worst symptom.
 * @param {LinkReport} link
 * @param {ReturnType<typeof computePercentages>} percentages
 * @returns {[string, Severity]}
 */
export function diagnoseLink(link, { uplink, late, lost, downlink }) {
  for (const severity of /** @type {Severity[]} */ (["bad", "warning"])) {
    if (classifyPercent(Math.max(uplink, downlink)) === severity) {
      const uplinkSymptom = late > lost ? "late frames" : "uplink loss";
      return [downlink > uplink ? "downlink loss" : uplinkSymptom, severity];
    }
    if (classifyRoundTrip(link) === severity) return ["high delay", severity];
  }
  return ["good", "good"];
}
