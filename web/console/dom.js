// Pages are built only from elements and text nodes, so no string is ever parsed as markup.

const SVG_TAGS = new Set(["svg", "rect", "path"]);
/** Paragraph separators and directional controls, with which a name could reorder other text. */
const LAYOUT_CONTROLS = /[\p{Cc}\u2028-\u202e\u2066-\u2069]/gu;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  for (const child of children)
    element.append(typeof child === "string" ? child.replace(LAYOUT_CONTROLS, "") : child);
  return element;
}

/** @param {string} selector Matches an element that the page always has. */
export function getElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/**
 * Makes the children of `target` equal to those of `source`. Unchanged nodes stay, so that a
 * refresh keeps the focus, the selection and a click in progress.
 * @param {Node} target
 * @param {Node} source
 */
export function patchChildren(target, source) {
  const oldNodes = [...target.childNodes];
  const newNodes = [...source.childNodes];
  newNodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) target.appendChild(node);
    else if (oldNode.isEqualNode(node)) return;
    else if (oldNode.cloneNode().isEqualNode(node.cloneNode())) patchChildren(oldNode, node);
    else oldNode.replaceWith(node);
  });
  for (const node of oldNodes.slice(newNodes.length)) node.remove();
}

/** @param {string} message Empty to hide the banner. */
export function showError(message) {
  const banner = getElement("[role=alert]");
  banner.textContent = message;
  banner.hidden = !message;
}
