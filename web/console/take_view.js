import { callApi } from "./api.js";
import * as components from "./components.js";
import { createElement } from "./dom.js";
import { FRAMES_PER_SECOND, formatDate, formatDelay, formatPosition } from "./format.js";
import { computePercentages, diagnoseLink, renderPercent } from "./link_quality.js";
import { getSongTitle } from "./song_titles.js";
import { renderShareButton, renderTakeBadge } from "./take_table.js";

const LIVE_COLUMNS = [
  "Singer",
  "Link",
  "Lag",
  "Round trip",
  "Lost",
  "Late",
  "Downlink",
  "Longest gap",
];
const LISTENER_COLUMNS = ["Listener", "Link", "Lag", "Round trip", "Downlink", "Listened"];
const RECORDING_COLUMNS = ["Singer", "Recording", "Saved", "Gaps"];
const FRAME_DURATION_US = 1e6 / FRAMES_PER_SECOND;
const MAX_LISTED_GAP_COUNT = 3;
/** A finished take changes only by a late upload or an erasure. */
const RELOAD_INTERVAL_MS = 15_000;

/** @param {number} frameCount */
function formatSeconds(frameCount) {
  return `${(frameCount / FRAMES_PER_SECOND).toFixed(2)} s`;
}

/** @param {FrameRun[]} runs */
function countFrames(runs) {
  return runs.reduce((sum, run) => sum + run.frame_count, 0);
}

/** @param {Participant} participant */
function renderSinger({ name, user_id: userId }) {
  if (!userId) return createElement("span", { class: "muted" }, "erased");
  const link = components.renderLink({ user: userId }, createElement("bdi", {}, userId));
  return createElement("span", {}, createElement("bdi", {}, name), components.renderNote(link));
}

/** @param {LinkReport} link */
function hasClientReport(link) {
  return link.round_trip_us !== 0 || link.playout_delay_us !== 0;
}

/**
 * Returns the cells "Link", "Lag" and "Round trip".
 * @param {number} memberId
 * @param {LinkReport} link
 * @param {ReturnType<typeof computePercentages>} percentages
 * @param {Take} take
 */
function renderLinkCells(memberId, link, percentages, take) {
  const otherUplinksUs = take.description.participants
    .filter((other) => other.member_id !== memberId)
    .map((other) => other.link?.uplink_delay_us ?? 0);
  const lagUs = Math.max(0, ...otherUplinksUs) + FRAME_DURATION_US + link.playout_delay_us;
  return [
    createElement(
      "span",
      {},
      components.renderBadge(...diagnoseLink(link, percentages)),
      link.is_partial ? components.renderNote("across a failover") : "",
    ),
    hasClientReport(link) ? formatDelay(lagUs) : "unknown",
    hasClientReport(link) ? formatDelay(link.round_trip_us) : "unknown",
  ];
}

/**
 * @param {ListenerLink} listener
 * @param {Take} take
 */
function renderListenerCells({ member_id: memberId, frame_count: frameCount, link }, take) {
  const percentages = computePercentages(link, frameCount);
  return [
    `Member ${memberId}`,
    ...renderLinkCells(memberId, link, percentages, take),
    hasClientReport(link) ? renderPercent(percentages.downlink) : "unknown",
    formatSeconds(frameCount),
  ];
}

/**
 * @param {Participant} participant
 * @param {Take} take
 */
function renderLiveCells(participant, take) {
  const { link } = participant;
  if (!link) {
    const badge = components.renderBadge("not measured", "muted");
    return [renderSinger(participant), badge, ...LIVE_COLUMNS.slice(2).fill("")];
  }
  // A muted singer sends no frame, and still plays the mix. An earlier release did not count those.
  const playedCount = Math.max(
    link.frame_count ?? take.frame_count,
    link.mixed_frames + link.concealed_frames,
  );
  const percentages = computePercentages(link, playedCount);
  const gapSeverity = components.classifyValue(link.longest_gap_ms, 100, 300);
  return [
    renderSinger(participant),
    ...renderLinkCells(participant.member_id, link, percentages, take),
    renderPercent(percentages.lost),
    renderPercent(percentages.late),
    hasClientReport(link) ? renderPercent(percentages.downlink) : "unknown",
    createElement(
      "span",
      { class: gapSeverity === "good" ? "" : gapSeverity },
      `${link.longest_gap_ms} ms`,
    ),
  ];
}

/**
 * Lists the longest of `holes`.
 * @param {FrameRun[]} holes
 */
function describeHoles(holes) {
  const longestHoles = [...holes].sort((left, right) => right.frame_count - left.frame_count);
  const omittedCount = longestHoles.splice(MAX_LISTED_GAP_COUNT).length;
  const texts = longestHoles.map(
    (hole) => `${formatSeconds(hole.frame_count)} at ${formatPosition(hole.first_frame_index)}`,
  );
  if (omittedCount > 0) texts.push(`${omittedCount} shorter`);
  return texts.join(", ") || "none";
}

/**
 * @param {Participant} participant
 * @param {Stem | undefined} stem
 */
function renderRecordingCells(participant, stem) {
  const missingCount = countFrames(stem?.missing_ranges ?? []);
  let badge = components.renderBadge("complete", "good");
  if (missingCount > 0)
    badge = components.renderBadge(`${formatSeconds(missingCount)} not uploaded`, "bad");
  else if (!participant.is_complete) badge = components.renderBadge("unconfirmed", "warning");
  const timingNote = stem?.unverified_timing_from ? components.renderNote("timing unverified") : "";
  return [
    renderSinger(participant),
    createElement("span", {}, badge, timingNote),
    formatSeconds(stem?.frame_count ?? 0),
    describeHoles(stem?.holes ?? []),
  ];
}

/** @param {Take} take */
function renderTakeStatistics(take) {
  const { renderStatistic, renderLink } = components;
  const { room_id: roomId, song, started_unix_ms: startUnixMs } = take.description;
  const isFinished = take.state === "finished";
  const completeness = take.is_complete ? "complete" : "incomplete";
  return components.renderGrid([
    renderStatistic(
      "Started",
      formatDate(startUnixMs),
      renderLink({ room: roomId }, `Room ${roomId}`),
    ),
    renderStatistic(
      "Length",
      isFinished ? formatPosition(take.frame_count) : "unknown",
      getSongTitle(song?.id) || "no song chosen",
    ),
    renderStatistic(
      "Recording",
      isFinished ? completeness : take.state,
      isFinished ? `revision ${take.revision}` : "",
    ),
  ]);
}

/** @param {Take} take */
function renderTake(take) {
  const { renderHeading, renderTable } = components;
  const { participants, listeners = [], is_interrupted: isInterrupted } = take.description;
  const summary = [
    components.renderTitle(`Take ${take.take_id}`, renderTakeBadge(take), renderShareButton(take)),
    isInterrupted
      ? components.renderBanner("The room stopped this take: no member was reachable.")
      : "",
    renderTakeStatistics(take),
  ];
  if (take.state !== "finished")
    return [
      ...summary,
      createElement("p", {}, "The room's page has the links until the take is finished."),
    ];
  const emptyText = "The take has no singers.";
  /** @param {Participant} participant */
  const findStem = ({ member_id: id }) => take.stems.find((stem) => stem.member_id === id);
  return [
    ...summary,
    renderHeading("Live", "what the members heard"),
    renderTable(
      LIVE_COLUMNS,
      participants.map((entry) => renderLiveCells(entry, take)),
      emptyText,
    ),
    listeners.length === 0
      ? ""
      : renderTable(
          LISTENER_COLUMNS,
          listeners.map((entry) => renderListenerCells(entry, take)),
          "",
        ),
    renderHeading("Recording", "gaps include mutes, and the time before a join"),
    renderTable(
      RECORDING_COLUMNS,
      participants.map((entry) => renderRecordingCells(entry, findStem(entry))),
      emptyText,
    ),
  ];
}

/**
 * @param {string} takeId
 * @returns {View}
 */
export function createTakeView(takeId) {
  /** @type {Take | null} */
  let take = null;
  let reloadTimeMs = 0;
  return async () => {
    if (performance.now() >= reloadTimeMs) {
      take = await callApi(`/v1/takes/${encodeURIComponent(takeId)}`).catch((error) =>
        error.status === 404 ? null : Promise.reject(error),
      );
      if (take?.state === "finished") reloadTimeMs = performance.now() + RELOAD_INTERVAL_MS;
    }
    if (take) return renderTake(take);
    return [
      components.renderTitle(`Take ${takeId}`, components.renderBadge("not found", "muted")),
      createElement(
        "p",
        {},
        "It never existed, or was deleted. ",
        components.renderUserSearch(takeId),
      ),
    ];
  };
}
