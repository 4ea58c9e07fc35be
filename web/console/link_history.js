/** Reports kept per member: one minute of refreshes. */
export const HISTORY_LENGTH = 60;
const WINDOW_LENGTH = 10;
const ZERO_COUNTERS = { mixed_frames: 0, concealed_frames: 0, late_frames: 0 };

/**
 * Returns the percentages of the frames that were due between two reports.
 * @param {typeof ZERO_COUNTERS} earlier
 * @param {typeof ZERO_COUNTERS} later
 */
function computePercentages(earlier, later) {
  const concealedCount = later.concealed_frames - earlier.concealed_frames;
  const lateCount = Math.min(concealedCount, later.late_frames - earlier.late_frames);
  const scale = 100 / Math.max(1, later.mixed_frames - earlier.mixed_frames + concealedCount);
  return {
    concealed: scale * concealedCount,
    late: scale * lateCount,
    lost: scale * (concealedCount - lateCount),
  };
}

/** Turns one member's cumulative counters into recent percentages. */
export class LinkHistory {
  /** @type {LinkReport[]} */
  #reports = [];

  /** @param {LinkReport} report */
  addReport(report) {
    // The counters restart when another mixer takes over or the member joins again.
    if (report.mixed_frames < (this.#reports.at(-1)?.mixed_frames ?? 0)) this.#reports = [];
    this.#reports = [...this.#reports.slice(-HISTORY_LENGTH), report];
  }

  /** Covers the last 10 reports, or the time since the counters started if there are fewer. */
  getRecentPercentages() {
    return computePercentages(
      this.#reports.at(-1 - WINDOW_LENGTH) ?? ZERO_COUNTERS,
      this.#reports.at(-1) ?? ZERO_COUNTERS,
    );
  }

  /** Returns the concealed percentage of each interval between reports, oldest first. */
  getConcealedSeries() {
    return this.#reports
      .slice(1)
      .map((report, index) => computePercentages(this.#reports[index], report).concealed);
  }
}
