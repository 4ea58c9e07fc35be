import { renderBadge, renderLink, renderMeter, renderNote, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatDelay } from "./format.js";
import { HISTORY_LENGTH } from "./link_history.js";
import {
  MAX_ROUND_TRIP_US,
  classifyPercent,
  classifyRoundTrip,
  renderPercent,
} from "./link_quality.js";

/** @typedef {import("./link_history.js").RoomHistory} RoomHistory */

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
const CHART_MAX_PERCENT = 20;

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
 * @param {RoomMember} member
 * @param {RoomHistory} roomHistory
 */
function renderLinkCells(member, roomHistory) {
  const { link } = member;
  const badge = renderBadge(...roomHistory.diagnoseMember(member));
  if (!member.is_connected || !link) return [badge, ...COLUMNS.slice(2).fill("")];
  const history = roomHistory.getMemberHistory(member);
  const percentages = history.getRecentPercentages();
  const meter = renderMeter(link.round_trip_us / MAX_ROUND_TRIP_US, classifyRoundTrip(link));
  return [
    badge,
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
 * @param {RoomHistory} history
 */
export function renderMemberTable(room, history) {
  const rows = room.members.map((member) => {
    const role = renderNote(member.is_muted ? `${member.role}, muted` : member.role);
    const userLink = renderLink({ user: member.user_id }, createElement("bdi", {}, member.name));
    const name = createElement("span", {}, userLink, role);
    // Members stop sending when the room closes, which the mixer counts as loss.
    if (room.is_closed)
      return [name, renderBadge("room closed", "muted"), ...COLUMNS.slice(2).fill("")];
    return [name, ...renderLinkCells(member, history)];
  });
  return renderTable(COLUMNS, rows, "The room has no members.");
}
