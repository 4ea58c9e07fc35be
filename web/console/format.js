export const FRAMES_PER_SECOND = 50;

const COUNT_FORMAT = new Intl.NumberFormat("en");

/**
 * @param {number} count
 * @param {string} [noun] Singular, with a regular plural.
 */
export function formatCount(count, noun) {
  return COUNT_FORMAT.format(count) + (noun ? ` ${noun}${count === 1 ? "" : "s"}` : "");
}

/** @param {number} microseconds */
export function formatDelay(microseconds) {
  return `${Math.round(microseconds / 1000)} ms`;
}

/** @param {number} timeMs */
export function formatTime(timeMs) {
  const seconds = Math.floor(timeMs / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

/** @param {number} frameIndex */
export function formatPosition(frameIndex) {
  return formatTime((1000 * frameIndex) / FRAMES_PER_SECOND);
}

/** @param {number} unixMs 0 if unknown. */
export function formatDate(unixMs) {
  if (!unixMs) return "unknown";
  return new Date(unixMs).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}
