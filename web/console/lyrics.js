import { createElement, getElement, patchChildren } from "./dom.js";

const REST_TEXT = "♪";

/**
 * Shows the lines around a song position in the element #lyrics.
 * @param {{start_ms: number, text: string}[]} lines
 * @param {number} positionMs
 */
export function renderLyrics(lines, positionMs) {
  const index = lines.filter((line) => line.start_ms <= positionMs).length - 1;
  /** @type {(text: string, className: string) => Element} */
  const createLine = (text, className) =>
    createElement(
      "div",
      { class: className },
      ...text.split("\n").map((row) => createElement("p", { dir: "auto" }, row)),
    );
  const view = createElement(
    "div",
    {},
    createLine(lines[index - 1]?.text ?? "", "previous"),
    createLine(lines[index]?.text || REST_TEXT, "current"),
    createLine(lines.slice(index + 1).find((line) => line.text)?.text ?? "", "next"),
  );
  patchChildren(getElement("#lyrics"), view);
}
