import { FRAMES_PER_SECOND } from "./format.js";

/** Reports kept per member: one minute of refreshes. */
export const HISTORY_LENGTH = 60;
const WINDOW_MS = 10_000;
const COUNTERS = /** @type {const} */ ([
  "mixed_frames",
  "concealed_frames",
  "late_frames",
  "playout_concealed_frames",
]);

/** @typedef {LinkReport & {timeMs: number}} TimedReport */
/** @typedef {ReturnType<typeof computePercentages>} LinkPercentages */

/**
 * Returns the percentages of the frames that were due between two reports.
 * @param {TimedReport} earlier
 * @param {TimedReport} later
 */
function computePercentages(earlier, later) {
  const [mixedCount, concealedCount, arrivedLateCount, playoutConcealedCount] = COUNTERS.map(
    (name) => later[name] - earlier[name],
  );
  const lateCount = Math.min(concealedCount, arrivedLateCount);
  const scale = 100 / Math.max(1, mixedCount + concealedCount);
  const playedCount = ((later.timeMs - earlier.timeMs) / 1000) * FRAMES_PER_SECOND;
  return {
    uplink: scale * concealedCount,
    late: scale * lateCount,
    lost: scale * (concealedCount - lateCount),
    downlink: (100 * playoutConcealedCount) / Math.max(1, playedCount, playoutConcealedCount),
  };
}

/** Turns one member's cumulative counters into recent percentages. */
export class LinkHistory {
  /** @type {TimedReport[]} */
  #reports = [];

  /** @param {LinkReport} report */
  addReport(report) {
    // Until the member's first report, its own counter reads 0.
    if (report.round_trip_us === 0 && report.playout_delay_us === 0) return;
    const timeMs = performance.now();
    const last = this.#reports.at(-1);
    // The counters restart when the member joins again, and a hidden tab does not refresh.
    if (
      last &&
      (timeMs - last.timeMs > WINDOW_MS || COUNTERS.some((name) => report[name] < last[name]))
    )
      this.#reports = [];
    this.#reports = [...this.#reports.slice(-HISTORY_LENGTH), { ...report, timeMs }];
  }

  /** Covers the reports of the last 10 s. Returns null until there are two. */
  getRecentPercentages() {
    const last = this.#reports.at(-1);
    const first = last && this.#reports.find((report) => last.timeMs - report.timeMs <= WINDOW_MS);
    return first && first !== last ? computePercentages(first, last) : null;
  }

  /** Returns the worse direction's concealed percentage between each two reports, oldest first. */
  getConcealedSeries() {
    return this.#reports.slice(1).map((report, index) => {
      const { uplink, downlink } = computePercentages(this.#reports[index], report);
      return Math.max(uplink, downlink);
    });
  }
}
