/** @import { LinkDescription, Mix } from "./types.js" */

import { ApiError, fetchJson } from "../console/api.js";

// Some services append their parameters after a second question mark.
const pageQuery = new URLSearchParams(location.search.slice(1).replaceAll("?", "&"));
const takeId = pageQuery.get("take") ?? "";
const linkToken = pageQuery.get("token") ?? "";
let participantToken = loadParticipantToken();

/** Moves the token from the address, which a singer may pass on, to this tab's storage. */
function loadParticipantToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("edit");
  if (token) history.replaceState(null, "", location.pathname + location.search);
  try {
    if (token) sessionStorage.setItem(`edit:${linkToken}`, token);
    return sessionStorage.getItem(`edit:${linkToken}`);
  } catch {
    return token; // The browser blocks storage.
  }
}

/**
 * @param {string} path Relative to the take.
 * @param {Record<string, string>} parameters
 */
export function makeTakeUrl(path, parameters = {}, token = linkToken) {
  const query = new URLSearchParams({ ...parameters, token });
  return new URL(`v1/takes/${encodeURIComponent(takeId)}${path}?${query}`, location.href).href;
}

/** Only plays, and has no tracking parameter. */
export function getShareUrl() {
  return new URL(`?${new URLSearchParams({ take: takeId, token: linkToken })}`, location.href).href;
}

/** @returns {Promise<LinkDescription>} */
export async function fetchLink() {
  if (!takeId || !linkToken) throw new ApiError(400, "take and token are required");
  try {
    return await fetchJson(makeTakeUrl("/link", {}, participantToken ?? linkToken));
  } catch (error) {
    if (!participantToken || !describePermanentFailure(error)) throw error;
    participantToken = null;
    return fetchLink();
  }
}

/**
 * Fails with status 412 unless the saved mix has `etag`.
 * @param {Mix} mix
 * @param {string} etag
 */
export function saveMix(mix, etag) {
  return fetchJson(makeTakeUrl("/saved-mix", {}, participantToken ?? linkToken), {
    method: "PUT",
    headers: { "Content-Type": "application/json", "If-Match": etag },
    body: JSON.stringify(mix),
  });
}

/**
 * Returns the cause of a failure that no retry can fix, or nothing.
 * @param {unknown} error
 */
export function describePermanentFailure(error) {
  if (!(error instanceof ApiError)) return undefined;
  return {
    400: "the link is incomplete or mistyped",
    401: "the link has expired or is mistyped",
    403: error.message,
    404: "it has been deleted",
  }[error.status];
}
