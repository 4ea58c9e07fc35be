import { getElement } from "../console/dom.js";
import { runAction } from "./messages.js";

/** @param {string} selector */
export function getInput(selector) {
  return /** @type {HTMLInputElement} */ (getElement(selector));
}

/**
 * Leaves unchanged text alone, so that a screen reader does not repeat it.
 * @param {string} selector
 * @param {string} text
 */
export function setText(selector, text) {
  const element = getElement(selector);
  if (element.textContent !== text) element.textContent = text;
}

/** @param {Record<string, boolean>} visibilityBySelector */
export function setVisible(visibilityBySelector) {
  for (const [selector, isVisible] of Object.entries(visibilityBySelector))
    getElement(selector).hidden = !isVisible;
}

/**
 * Replaces the button's earlier action.
 * @param {string} selector
 * @param {() => unknown} action
 */
export function setAction(selector, action) {
  const button = getElement(selector);
  button.onclick = () => runAction(button, action);
}
