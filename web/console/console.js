import { ApiError, callApi } from "./api.js";
import { createClusterView } from "./cluster_view.js";
import { createElement, getElement, patchChildren, showError } from "./dom.js";
import { createRoomListView } from "./room_list_view.js";
import { createRoomView } from "./room_view.js";
import { openSharePage } from "./take_table.js";
import { createTakeView } from "./take_view.js";
import { createUserView } from "./user_view.js";

const REFRESH_INTERVAL_MS = 1000;
const STALE_TIMEOUT_MS = 2000;
const REJECTION_MESSAGE = "The coordinator rejected this API key.";

/** Incremented on each navigation, which ends the previous refresh loop. */
let navigationCount = 0;

/** @param {URLSearchParams} route */
function createView(route) {
  const [roomId, takeId, userId] = ["room", "take", "user"].map((name) => route.get(name));
  if (roomId) return createRoomView(roomId);
  if (takeId) return createTakeView(takeId);
  if (userId) return createUserView(userId, route.get("page"));
  return route.has("rooms") ? createRoomListView(route) : createClusterView();
}

/** @param {string} reason Empty if the view is up to date. */
function markStale(reason) {
  showError(reason && `Not up to date: ${reason}`);
  getElement("#view").classList.toggle("stale", Boolean(reason));
}

async function showCurrentRoute() {
  const navigationIndex = ++navigationCount;
  const isSignedIn = Boolean(sessionStorage.apiKey);
  getElement("nav").hidden = !isSignedIn;
  getElement("#sign-in").hidden = isSignedIn;
  getElement("#view").replaceChildren();
  markStale("");

  const route = new URLSearchParams(location.hash.slice(1));
  const renderView = createView(route);
  const staleReason =
    route.has("take") || route.has("user")
      ? "The coordinator or the stores do not respond"
      : "The coordinator does not respond";
  while (isSignedIn && navigationIndex === navigationCount) {
    const staleTimer = setTimeout(() => {
      if (navigationIndex === navigationCount) markStale(staleReason);
    }, STALE_TIMEOUT_MS);
    const result = await renderView().catch((/** @type {Error} */ error) => error);
    clearTimeout(staleTimer);
    if (navigationIndex !== navigationCount) return;
    if (result instanceof ApiError && result.status === 401) {
      signOut(REJECTION_MESSAGE);
    } else if (result instanceof ApiError && result.status === 400) {
      showError(result.message);
      return;
    } else if (result instanceof Error) {
      markStale(result.message);
    } else {
      markStale("");
      patchChildren(getElement("#view"), createElement("div", {}, ...result));
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
    await new Promise(requestAnimationFrame); // Does not fire while the tab is hidden.
  }
}

/** @param {string} apiKey Kept only once the coordinator has accepted it. */
async function signIn(apiKey) {
  showError("");
  const staleTimer = setTimeout(showError, STALE_TIMEOUT_MS, "The coordinator does not respond");
  const result = await callApi("/v1/status", {}, apiKey).catch((error) => error);
  clearTimeout(staleTimer);
  if (result instanceof Error) {
    const isRejected = result instanceof ApiError && result.status === 401;
    showError(isRejected ? REJECTION_MESSAGE : result.message);
    return;
  }
  sessionStorage.apiKey = apiKey;
  showCurrentRoute();
}

/** @param {string} message */
function signOut(message) {
  delete sessionStorage.apiKey;
  showCurrentRoute();
  showError(message);
}

/**
 * @param {string} selector Matches a form with one input.
 * @param {(value: string) => void} handleValue
 */
function addSubmitHandler(selector, handleValue) {
  const input = /** @type {HTMLInputElement} */ (getElement(`${selector} input`));
  getElement(selector).addEventListener("submit", (event) => {
    event.preventDefault();
    handleValue(input.value.trim());
    input.value = "";
  });
}

/** @param {string} id Anything but a room's or a take's is a user's. */
function showSearchResult(id) {
  const [, roomId, takeSuffix] = id.match(/^([\da-f]{16})(-\d+)?$/i) ?? [];
  const kind = takeSuffix ? "take" : "room";
  if (id) location.hash = `${new URLSearchParams({ [roomId ? kind : "user"]: id })}`;
}

addSubmitHandler("#sign-in", signIn);
addSubmitHandler("#search", showSearchResult);
getElement("#sign-out").addEventListener("click", () => signOut(""));
getElement("#view").addEventListener("click", (event) => {
  const takeId = /** @type {HTMLElement} */ (event.target).dataset.shareTake;
  if (takeId) openSharePage(takeId).catch((error) => alert(error.message));
});
addEventListener("hashchange", showCurrentRoute);
showCurrentRoute();
