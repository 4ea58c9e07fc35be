/** @import { Room } from "../../browser/src/types.js" */
/** @import { Attendance, Visit } from "./types.js" */

import { createElement, getElement, patchChildren } from "../console/dom.js";
import { callApi } from "./api.js";
import { setVisible } from "./elements.js";

const LINK_LIFETIME_S = 7 * 24 * 3600;

/** @param {Visit["takes"]} takes */
export function renderTakes(takes) {
  const rows = takes.flatMap(({ title, sharePath, editPath }, index) =>
    sharePath
      ? createElement(
          "li",
          {},
          createElement("span", {}, `${index + 1}. `, createElement("bdi", {}, title)),
          createElement(
            "a",
            { href: `..${editPath ?? sharePath}`, target: "_blank" },
            editPath ? "Mix, listen and share" : "Listen and share",
          ),
        )
      : [],
  );
  patchChildren(getElement("#take-list"), createElement("ul", {}, ...rows.reverse()));
  setVisible({ "#takes": rows.length > 0 });
}

/**
 * Notes the take that is recording, so that its link is requested also after a reload.
 * @param {Attendance} visit
 * @param {Room} room
 * @param {string} title Of the room's song.
 */
export function noteTake({ takes, save }, { takeId }, title) {
  const take = takes.find((entry) => entry.takeId === takeId);
  if (!takeId || take?.title === title) return;
  if (take) take.title = title;
  else takes.push({ takeId, title });
  save();
}

/**
 * Gets the links of the noted takes that have stopped.
 * @param {Attendance} visit
 * @param {string | null | undefined} currentTakeId
 */
export async function requestTakeLinks({ takes, ticket, save }, currentTakeId) {
  const stoppedTakes = takes.filter((take) => !take.sharePath && take.takeId !== currentTakeId);
  for (const take of stoppedTakes.reverse()) {
    const path = `member/takes/${take.takeId}/links`;
    const link = await callApi(ticket, path, { expires_in_s: LINK_LIFETIME_S });
    take.sharePath = link.share_path;
    take.editPath = link.edit_path;
    save();
    renderTakes(takes);
  }
}
