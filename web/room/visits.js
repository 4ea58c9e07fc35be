// What this browser remembers of each user id that it got. Every id has its own storage key, and
// each change starts from the stored value, so that no tab overwrites what another has saved.
/** @import { Visit } from "./types.js" */

const KEY_PREFIX = "cuckoo-visit-3:";
/** Earlier releases kept one visit for each invitation, under its token. */
const TOKEN_KEY_PREFIX = "cuckoo-visit-2:";

/**
 * The visits that the browser has refused to store.
 * @type {Map<string, Visit>}
 */
const unsavedVisitsByKey = new Map();

/**
 * @param {string} key
 * @returns {Visit | null}
 */
function loadVisit(key) {
  if (unsavedVisitsByKey.has(key)) return unsavedVisitsByKey.get(key) ?? null;
  try {
    const visit = JSON.parse(localStorage.getItem(key) ?? "null");
    if (!visit || visit.tokens) return visit;
    const tokens = [key.slice(TOKEN_KEY_PREFIX.length)];
    return { ...visit, key, tokens, roomId: visit.takes[0]?.takeId.split("-")[0], joinUnixMs: 0 };
  } catch {
    return null; // The browser blocks storage.
  }
}

function listKeys() {
  const keys = [...unsavedVisitsByKey.keys()];
  try {
    keys.push(...Object.keys(localStorage));
  } catch {
    // The browser blocks storage.
  }
  return [...new Set(keys)].filter(
    (key) => key.startsWith(KEY_PREFIX) || key.startsWith(TOKEN_KEY_PREFIX),
  );
}

/**
 * Returns the visits of an invitation's room, by any of its links, newest first.
 * @param {{ token: string, roomId?: string }} link An invitation that has ended has no `roomId`.
 */
export function listVisits({ token, roomId }) {
  const visits = listKeys().flatMap((key) => loadVisit(key) ?? []);
  roomId ??= visits.find((visit) => visit.tokens.includes(token))?.roomId;
  return visits
    .filter((visit) => visit.tokens.includes(token) || (roomId && visit.roomId === roomId))
    .sort((left, right) => right.joinUnixMs - left.joinUnixMs);
}

/** @param {string} userId */
export function makeVisitKey(userId) {
  return KEY_PREFIX + userId;
}

/** @param {Visit} visit */
export function saveVisit(visit) {
  try {
    localStorage.setItem(visit.key, JSON.stringify(visit));
    unsavedVisitsByKey.delete(visit.key);
  } catch (error) {
    console.warn("a reload will join as a new guest:", error);
    unsavedVisitsByKey.set(visit.key, visit);
  }
}

/**
 * Applies `change` to the stored value of `visit`, and returns the result.
 * @param {Visit} visit
 * @param {(visit: Visit) => unknown} change
 */
export function updateVisit(visit, change) {
  const current = loadVisit(visit.key) ?? visit;
  change(current);
  saveVisit(current);
  return current;
}
