import { callApi } from "./api.js";
import * as components from "./components.js";
import { createElement } from "./dom.js";
import { formatDate, formatPosition } from "./format.js";
import { getSongTitle } from "./song_titles.js";

const COLUMNS = ["Take", "State", "Started", "Length", "Song", "Singers", ""];

/** @param {string} takeId */
export async function openSharePage(takeId) {
  const link = await callApi(`/v1/takes/${takeId}/links`, { method: "POST", body: "{}" });
  location.assign(`.${link.share_path}`);
}

/** @param {{take_id: string, state: string}} take */
export function renderShareButton(take) {
  const attributes = { class: "secondary", "data-share-take": take.take_id };
  return take.state === "finished" ? createElement("button", attributes, "Open share page") : "";
}

/** @param {{state: string}} take */
export function renderTakeBadge({ state }) {
  return components.renderBadge(state, state === "finished" ? "muted" : "good");
}

/** @param {TakeSummary} take */
function renderTakeCells(take) {
  return [
    components.renderLink({ take: take.take_id }, createElement("code", {}, take.take_id)),
    renderTakeBadge(take),
    formatDate(take.started_unix_ms),
    take.state === "finished" ? formatPosition(take.frame_count) : "",
    createElement("bdi", { class: "clipped" }, getSongTitle(take.song?.id)),
    components.renderNames(take.singers),
    renderShareButton(take),
  ];
}

/**
 * @param {TakeSummary[]} takes
 * @param {string} emptyText
 */
export function renderTakeTable(takes, emptyText) {
  return components.renderTable(COLUMNS, takes.map(renderTakeCells), emptyText);
}
