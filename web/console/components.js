import { createElement } from "./dom.js";

/**
 * @param {number} value
 * @param {number} warningThreshold
 * @param {number} badThreshold
 * @returns {Severity}
 */
export function classifyValue(value, warningThreshold, badThreshold) {
  if (value >= badThreshold) return "bad";
  return value >= warningThreshold ? "warning" : "good";
}

/**
 * @param {string} text
 * @param {Severity} severity
 */
export function renderBadge(text, severity) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

/** @param {string} text */
export function renderBanner(text) {
  return createElement("p", { class: "banner" }, text);
}

/** @param {Room} room */
export function renderPlaybackBadge(room) {
  if (!room.is_reachable) return renderBadge("unreachable", "bad");
  if (room.is_closed) return renderBadge("closed", "muted");
  return renderBadge(room.playback, room.playback === "playing" ? "good" : "muted");
}

/**
 * @param {Record<string, string>} route
 * @param {Child} content
 */
export function renderLink(route, content) {
  return createElement("a", { href: `#${new URLSearchParams(route)}` }, content);
}

/**
 * @param {Record<string, string>} route Of the first page.
 * @param {string | null} pageToken Of the current page.
 * @param {string | null | undefined} nextToken
 */
export function renderPageLinks(route, pageToken, nextToken) {
  return createElement(
    "p",
    { class: "toolbar" },
    pageToken ? renderLink(route, "First page") : "",
    nextToken ? renderLink({ ...route, page: nextToken }, "Next page") : "",
  );
}

/** @param {string} id Has the form of a room's or a take's, as a user id can too. */
export function renderUserSearch(id) {
  return renderLink({ user: id }, "Find a user with this id");
}

/** @param {{name: string}[]} members */
export function renderNames(members) {
  const names = members.flatMap(({ name }) => [", ", createElement("bdi", {}, name || "erased")]);
  return createElement("span", {}, ...names.slice(1));
}

/** @param {Child[]} children The heading's content, then what follows it on its line. */
export function renderTitle(...[heading, ...details]) {
  return createElement("div", { class: "title" }, createElement("h1", {}, heading), ...details);
}

/** @param {string} text */
export function renderHeading(text, note = "") {
  return createElement("h2", {}, text, createElement("span", { class: "muted" }, note));
}

/** @param {Child[]} content */
export function renderNote(...content) {
  return createElement("small", {}, ...content);
}

/** @param {Child[]} cards */
export function renderGrid(cards) {
  return createElement("div", { class: "grid" }, ...cards);
}

/**
 * @param {string} label
 * @param {Child} value
 * @param {Child} note
 */
export function renderStatistic(label, value, note) {
  const content = [renderNote(label), createElement("strong", {}, value), renderNote(note)];
  return createElement("div", { class: "card statistic" }, ...content);
}

/**
 * @param {number} fraction
 * @param {Severity} severity
 */
export function renderMeter(fraction, severity) {
  const bar = createElement("rect", { width: `${Math.min(fraction, 1) * 100}%`, height: "100%" });
  return createElement("svg", { class: `meter ${severity}` }, bar);
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 * @param {string} emptyText Replaces a table that has no rows.
 */
export function renderTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("div", { class: "card muted" }, emptyText);
  /** @type {(tag: string, cells: Child[]) => Element} */
  const renderRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const head = createElement("thead", {}, renderRow("th", headings));
  const body = createElement("tbody", {}, ...rows.map((cells) => renderRow("td", cells)));
  return createElement("div", { class: "card table" }, createElement("table", {}, head, body));
}
