// A guest who opens the link again gets the same ticket, and so the same seat and stem.
/** @import { Visit } from "./types.js" */

const KEY_PREFIX = "cuckoo-visit-2:";

/**
 * @param {string} token The invitation's.
 * @returns {Visit | null}
 */
export function loadVisit(token) {
  try {
    /** @type {Visit | null} */
    const visit = JSON.parse(localStorage.getItem(KEY_PREFIX + token) ?? "null");
    if (visit?.guest && visit.guest.expires_unix_ms < Date.now()) delete visit.guest;
    return visit;
  } catch {
    return null; // The browser blocks storage.
  }
}

/**
 * @param {string} token
 * @param {Visit} visit
 */
export function saveVisit(token, visit) {
  try {
    localStorage.setItem(KEY_PREFIX + token, JSON.stringify(visit));
  } catch (error) {
    console.warn("a reload will join as a new guest:", error);
  }
}
