import { callApi } from "./api.js";
import {
  renderLink,
  renderNames,
  renderPageLinks,
  renderPlaybackBadge,
  renderTable,
  renderTitle,
} from "./components.js";
import { createElement } from "./dom.js";
import { RoomLinks } from "./room_links.js";

const PAGE_SIZE = 50;
const COLUMNS = ["Room", "State", "Links", "Seats", "Members", "Primary", "Standbys"];

/**
 * @param {Room} room
 * @param {RoomLinks} links
 */
function renderRoomCells(room, links) {
  return [
    renderLink({ room: room.room_id }, createElement("code", {}, room.room_id)),
    renderPlaybackBadge(room),
    links.renderSummary(room),
    `${room.members.length} of ${room.settings.seat_count}`,
    createElement("div", { class: "clipped wide" }, renderNames(room.members)),
    room.primary,
    room.standbys.join(", "),
  ];
}

/**
 * @param {URLSearchParams} route `rooms` is a mixer id or empty, and `page` a page token.
 * @returns {View}
 */
export function createRoomListView(route) {
  const primary = route.get("rooms") ?? "";
  const pageToken = route.get("page");
  const query = new URLSearchParams({ limit: String(PAGE_SIZE) });
  if (primary) query.set("primary", primary);
  if (pageToken) query.set("page_token", pageToken);
  const links = new RoomLinks();

  return async () => {
    /** @type {{rooms: Room[], next_page_token?: string | null}} */
    const { rooms, next_page_token: nextToken } = await callApi(`/v1/rooms?${query}`);
    // The API lists a closed room until its takes are finished.
    const openRooms = rooms.filter((room) => !room.is_closed);
    links.pollRooms(openRooms);
    const rows = openRooms.map((room) => renderRoomCells(room, links));
    return [
      renderTitle(primary ? `Rooms on ${primary}` : "Rooms"),
      renderTable(COLUMNS, rows, "No rooms on this page."),
      renderPageLinks({ rooms: primary }, pageToken, nextToken),
    ];
  };
}
