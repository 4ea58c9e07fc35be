import { callApi } from "./api.js";
import { renderHeading, renderPageLinks, renderTitle } from "./components.js";
import { createElement } from "./dom.js";
import { renderTakeTable } from "./take_table.js";

const PAGE_SIZE = 50;
/** Each request reads every store, and may read the archive. */
const RELOAD_INTERVAL_MS = 15_000;

/**
 * @param {string} userId
 * @param {string | null} pageToken
 * @returns {View}
 */
export function createUserView(userId, pageToken) {
  /** @type {{takes: TakeSummary[], next_page_token?: string | null}} */
  let page = { takes: [] };
  let reloadTimeMs = 0;

  async function fetchPage() {
    const query = new URLSearchParams({ limit: String(PAGE_SIZE) });
    // A page before the last can be empty.
    for (let token = pageToken; ;) {
      if (token) query.set("page_token", token);
      const result = await callApi(`/v1/users/${encodeURIComponent(userId)}/takes?${query}`);
      token = result.next_page_token;
      if (result.takes.length > 0 || !token) return result;
    }
  }

  return async () => {
    if (performance.now() >= reloadTimeMs) {
      page = await fetchPage();
      reloadTimeMs = performance.now() + RELOAD_INTERVAL_MS;
    }
    return [
      renderTitle(createElement("span", {}, "User ", createElement("bdi", {}, userId))),
      renderHeading("Finished takes", "newest first"),
      renderTakeTable(page.takes, "No finished take has a singer with this user id."),
      renderPageLinks({ user: userId }, pageToken, page.next_page_token),
    ];
  };
}
