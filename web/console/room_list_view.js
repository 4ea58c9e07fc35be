import { callApi } from "./api.js";
import { renderLink, renderPlaybackBadge, renderTable, renderTitle } from "./components.js";
import { createElement } from "./dom.js";

const PAGE_SIZE = 50;
const COLUMNS = ["Room", "State", "Seats", "Members", "Primary", "Standbys"];

/** @param {Room} room */
function renderRoomCells(room) {
  const names = room.members.flatMap((member) => [", ", createElement("bdi", {}, member.name)]);
  return [
    renderLink({ room: room.room_id }, createElement("code", {}, room.room_id)),
    renderPlaybackBadge(room),
    `${room.members.length} of ${room.settings.seat_count}`,
    createElement("span", {}, ...names.slice(1)),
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

  return async () => {
    /** @type {{rooms: Room[], next_page_token?: string | null}} */
    const { rooms, next_page_token: nextToken } = await callApi(`/v1/rooms?${query}`);
    // The API lists a closed room until its takes are finished.
    const openRooms = rooms.filter((room) => !room.is_closed);
    return [
      renderTitle(primary ? `Rooms on ${primary}` : "Rooms"),
      renderTable(COLUMNS, openRooms.map(renderRoomCells), "No rooms on this page."),
      createElement(
        "p",
        { class: "toolbar" },
        pageToken ? renderLink({ rooms: primary }, "First page") : "",
        nextToken ? renderLink({ rooms: primary, page: nextToken }, "Next page") : "",
      ),
    ];
  };
}
