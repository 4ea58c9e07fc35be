/** @import { Room } from "../../browser/src/types.js" */
/** @import { Attendance, Visit } from "./types.js" */

import { createElement, getElement, patchChildren } from "../console/dom.js";
import { callApi } from "./api.js";
import { setVisible } from "./elements.js";
import { isCredentialRefused } from "./guest_tickets.js";
import { listVisits, updateVisit } from "./visits.js";

const LINK_LIFETIME_S = 7 * 24 * 3600;

/** @param {{ takeId: string }} take */
function getTakeNumber({ takeId }) {
  return Number(takeId.split("-")[1]);
}

/** @param {Visit[]} visits Of one room, newest first. */
export function renderTakes(visits) {
  const linkedTakes = visits.flatMap(({ takes }) => takes).filter(({ sharePath }) => sharePath);
  const takes = linkedTakes
    .filter((take) => take === linkedTakes.find(({ takeId }) => takeId === take.takeId))
    .sort((left, right) => getTakeNumber(left) - getTakeNumber(right));
  const rows = takes.map(({ title, sharePath, editPath }, index) =>
    createElement(
      "li",
      {},
      createElement("span", {}, `${index + 1}. `, createElement("bdi", {}, title)),
      createElement(
        "a",
        { href: `..${editPath ?? sharePath}`, target: "_blank" },
        editPath ? "Mix, listen and share" : "Listen and share",
      ),
    ),
  );
  patchChildren(getElement("#take-list"), createElement("ul", {}, ...rows.reverse()));
  setVisible({ "#takes": rows.length > 0 });
}

/** Gets the links to the takes that one guest has attended. */
export class TakeLinks {
  #attendance;
  #visit;
  /** The takes whose link is not requested again until the next join. */
  #refusedTakeIds = new Set();

  /** @param {Attendance} attendance */
  constructor(attendance) {
    this.#attendance = attendance;
    this.#visit = attendance.visit;
  }

  /**
   * Notes the take that is recording, so that its link is requested also after a reload.
   * @param {Room} room
   * @param {string} title Of the room's song.
   */
  noteTake({ takeId }, title) {
    const { ticket } = this.#attendance;
    const noted = this.#visit.takes.find((take) => take.takeId === takeId);
    if (!takeId || (noted?.title === title && noted.ticket === ticket)) return;
    this.#storeTake({ takeId, title, ticket });
  }

  /**
   * Gets the links of the noted takes that have stopped.
   * @param {string | null | undefined} currentTakeId
   */
  async requestLinks(currentTakeId) {
    const stoppedTakes = this.#visit.takes.filter(
      ({ takeId, sharePath }) =>
        !sharePath && takeId !== currentTakeId && !this.#refusedTakeIds.has(takeId),
    );
    for (const { takeId, title, ticket = this.#attendance.ticket } of stoppedTakes.reverse()) {
      try {
        const path = `member/takes/${takeId}/links`;
        const link = await callApi(ticket, path, { expires_in_s: LINK_LIFETIME_S });
        this.#storeTake({ takeId, title, sharePath: link.share_path, editPath: link.edit_path });
        renderTakes(listVisits(this.#attendance.link));
      } catch (/** @type {any} */ error) {
        // The current ticket is refused while its seat is lost in an outage.
        const isFinal = isCredentialRefused(error) && ticket !== this.#attendance.ticket;
        if (error.code !== "not_found" && !isFinal) throw error;
        this.#refusedTakeIds.add(takeId);
      }
    }
  }

  /** @param {Visit["takes"][number]} take */
  #storeTake(take) {
    this.#visit = updateVisit(this.#visit, (visit) => {
      const index = visit.takes.findIndex(({ takeId }) => takeId === take.takeId);
      if (index < 0) visit.takes.push(take);
      else if (!visit.takes[index].sharePath) visit.takes[index] = take;
    });
  }
}
