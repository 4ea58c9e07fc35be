import { callApi } from "./api.js";
import * as components from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatDelay, formatPosition } from "./format.js";
import { RoomHistory } from "./link_history.js";
import { renderMemberTable } from "./member_table.js";
import { getSongTitle } from "./song_titles.js";
import { renderTakeTable } from "./take_table.js";

/** @param {Room} room */
function renderRoomStatistics(room) {
  const { renderStatistic, renderLink } = components;
  const { seat_count: seatCount, preset } = room.settings;
  const standbys = `Standbys: ${room.standbys.join(", ") || "none"}`;
  const deadline = room.is_reachable ? formatDelay(room.deadline_us ?? 0) : "unknown";
  return components.renderGrid([
    renderStatistic(
      "Song position",
      room.is_reachable ? formatPosition(room.frame_index ?? 0) : "unknown",
      getSongTitle(room.song?.id) || "no song chosen",
    ),
    renderStatistic("Members", formatCount(room.members.length), `of ${seatCount} seats`),
    renderStatistic("Mix deadline", deadline, "after a frame's end"),
    renderStatistic("Preset", preset.replace("_", " "), "lag against concealment"),
    renderStatistic("Primary mixer", renderLink({ rooms: room.primary }, room.primary), standbys),
  ]);
}

/** @param {string} roomPath */
async function loadTakeTable(roomPath) {
  let page = await callApi(`${roomPath}/takes`);
  /** @type {TakeSummary[]} */
  const takes = page.takes;
  while (page.next_page_token) {
    page = await callApi(
      `${roomPath}/takes?page_token=${encodeURIComponent(page.next_page_token)}`,
    );
    takes.push(...page.takes);
  }
  return renderTakeTable(takes.reverse(), "No take has this room id.");
}

/**
 * @param {string} roomId
 * @returns {View}
 */
export function createRoomView(roomId) {
  const roomPath = `/v1/rooms/${encodeURIComponent(roomId)}`;
  const history = new RoomHistory();
  // Takes load beside the refresh loop, so that slow stores do not delay the live figures.
  /** @type {Element} */
  let takeTable = components.renderNote("Loading");
  let isLoadingTakes = false;
  const refreshTakes = async () => {
    if (isLoadingTakes) return;
    isLoadingTakes = true;
    takeTable = await loadTakeTable(roomPath).catch((error) =>
      components.renderBanner(error.message),
    );
    isLoadingTakes = false;
  };

  return async () => {
    refreshTakes();
    // The takes of a room outlive it.
    /** @type {Room | null} */
    const room = await callApi(roomPath).catch((error) =>
      error.status === 404 ? null : Promise.reject(error),
    );
    const badge = room
      ? components.renderPlaybackBadge(room)
      : components.renderBadge("not open", "muted");
    if (room) history.addRoom(room);
    const liveSections = room
      ? [
          room.is_reachable ? "" : components.renderBanner(`${room.primary} does not answer.`),
          renderRoomStatistics(room),
          components.renderHeading("Members"),
          renderMemberTable(room, history),
        ]
      : [createElement("p", {}, "The room has closed, or never existed.")];
    return [
      components.renderTitle(`Room ${roomId}`, badge),
      ...liveSections,
      components.renderHeading("Takes"),
      takeTable.cloneNode(true),
      room ? "" : createElement("p", {}, components.renderUserSearch(roomId)),
    ];
  };
}
