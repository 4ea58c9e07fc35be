import { FRAMES_PER_SECOND } from "./format.js";
import { computeImpairment, computePercentages, diagnoseLink } from "./link_quality.js";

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

/**
 * Returns the percentages of the frames that were due between two reports.
 * @param {TimedReport} earlier
 * @param {TimedReport} later
 */
function compareReports(earlier, later) {
  const counts = { ...later };
  for (const name of COUNTERS) counts[name] -= earlier[name];
  return computePercentages(counts, ((later.timeMs - earlier.timeMs) / 1000) * FRAMES_PER_SECOND);
}

/** Turns one member's cumulative counters into recent percentages. */
class LinkHistory {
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
    return first && first !== last ? compareReports(first, last) : null;
  }

  /** Returns the worse direction's concealed percentage between each two reports, oldest first. */
  getConcealedSeries() {
    return this.#reports.slice(1).map((report, index) => {
      const { uplink, downlink } = compareReports(this.#reports[index], report);
      return Math.max(uplink, downlink);
    });
  }
}

/** The histories of one room's members. */
export class RoomHistory {
  /** @type {Map<number, LinkHistory>} */
  #histories = new Map();
  #counterSource = "";

  /** @param {Room} room */
  addRoom(room) {
    // Each mixer counts frames by itself, and from the start of a take.
    const counterSource = `${room.primary} ${room.take_id}`;
    if (this.#counterSource !== counterSource) this.#histories.clear();
    this.#counterSource = counterSource;
    for (const member of room.members) {
      if (member.is_connected && member.link) this.getMemberHistory(member).addReport(member.link);
    }
  }

  /** @param {RoomMember} member */
  getMemberHistory({ id }) {
    const history = this.#histories.get(id) ?? new LinkHistory();
    this.#histories.set(id, history);
    return history;
  }

  /**
   * Orders the links of one severity. A disconnected member's is the worst.
   * @param {RoomMember} member
   */
  getImpairment(member) {
    if (member.is_connected === false) return Number.MAX_VALUE;
    const percentages = this.getMemberHistory(member).getRecentPercentages();
    return member.link && percentages ? computeImpairment(member.link, percentages) : 0;
  }

  /**
   * @param {RoomMember} member
   * @returns {[string, Severity]}
   */
  diagnoseMember(member) {
    if (member.is_connected === false) return ["disconnected", "bad"];
    if (!member.is_connected || !member.link) return ["unknown", "muted"];
    const percentages = this.getMemberHistory(member).getRecentPercentages();
    return percentages ? diagnoseLink(member.link, percentages) : ["measuring", "muted"];
  }
}
