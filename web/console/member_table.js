import { classifyValue, renderBadge, renderMeter, renderNote, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatDelay } from "./format.js";
import { HISTORY_LENGTH, LinkHistory } from "./link_history.js";

const COLUMNS = [
  "Member",
  "Link",
  "Round trip",
  "Uplink",
  "Playout",
  "Lost",
  "Late",
  "Downlink",
  "Drift",
  "Concealed, last minute",
];
/** The failover promise holds up to this round trip. */
const MAX_ROUND_TRIP_US = 180_000;
const CHART_MAX_PERCENT = 20;

/** @param {number} percent */
function classifyPercent(percent) {
  return classifyValue(percent, 1, 3);
}

/** @param {LinkReport} link */
function classifyRoundTrip(link) {
  return classifyValue(link.round_trip_us, 120_000, MAX_ROUND_TRIP_US);
}

/** @param {number} percent */
function renderPercent(percent) {
  const severity = classifyPercent(percent);
  return createElement(
    "span",
    { class: severity === "good" ? "" : severity },
    `${percent.toFixed(1)}%`,
  );
}

/** @param {number[]} series */
function renderHistoryChart(series) {
  const bars = series.map((percent, index) => {
    const height = Math.max(1, Math.min(percent, CHART_MAX_PERCENT));
    const x = HISTORY_LENGTH - series.length + index;
    const y = CHART_MAX_PERCENT - height;
    return createElement("rect", { class: classifyPercent(percent), x, y, width: 0.8, height });
  });
  const viewBox = `0 0 ${HISTORY_LENGTH} ${CHART_MAX_PERCENT}`;
  return createElement("svg", { class: "history", viewBox, preserveAspectRatio: "none" }, ...bars);
}

/**
 * Names the link's worst symptom.
 * @param {LinkReport} link
 * @param {import("./link_history.js").LinkPercentages} percentages
 */
function renderDiagnosis(link, { uplink, late, lost, downlink }) {
  for (const severity of /** @type {Severity[]} */ (["bad", "warning"])) {
    if (classifyPercent(Math.max(uplink, downlink)) === severity) {
      const uplinkSymptom = late > lost ? "late frames" : "uplink loss";
      return renderBadge(downlink > uplink ? "downlink loss" : uplinkSymptom, severity);
    }
    if (classifyRoundTrip(link) === severity) return renderBadge("high delay", severity);
  }
  return renderBadge("good", "good");
}

/**
 * @param {RoomMember} member
 * @param {LinkHistory} history
 */
function renderLinkCells({ link, is_connected: isConnected }, history) {
  if (!isConnected || !link) {
    const badge =
      isConnected === false ? renderBadge("disconnected", "bad") : renderBadge("unknown", "muted");
    return [badge, ...COLUMNS.slice(2).fill("")];
  }
  history.addReport(link);
  const percentages = history.getRecentPercentages();
  const meter = renderMeter(link.round_trip_us / MAX_ROUND_TRIP_US, classifyRoundTrip(link));
  return [
    percentages ? renderDiagnosis(link, percentages) : renderBadge("measuring", "muted"),
    createElement("div", {}, formatDelay(link.round_trip_us), meter),
    formatDelay(link.uplink_delay_us),
    formatDelay(link.playout_delay_us),
    percentages ? renderPercent(percentages.lost) : "",
    percentages ? renderPercent(percentages.late) : "",
    percentages ? renderPercent(percentages.downlink) : "",
    `${link.drift_ppm > 0 ? "+" : ""}${link.drift_ppm} ppm`,
    renderHistoryChart(history.getConcealedSeries()),
  ];
}

/**
 * @param {Room} room
 * @param {Map<number, LinkHistory>} histories By member id. Receives the members' reports.
 */
export function renderMemberTable(room, histories) {
  const rows = room.members.map((member) => {
    const history = histories.get(member.id) ?? new LinkHistory();
    histories.set(member.id, history);
    const role = renderNote(member.is_muted ? `${member.role}, muted` : member.role);
    const name = createElement("span", {}, createElement("bdi", {}, member.name), role);
    // Members stop sending when the room closes, which the mixer counts as loss.
    if (room.is_closed)
      return [name, renderBadge("room closed", "muted"), ...COLUMNS.slice(2).fill("")];
    return [name, ...renderLinkCells(member, history)];
  });
  return renderTable(COLUMNS, rows, "The room has no members.");
}
