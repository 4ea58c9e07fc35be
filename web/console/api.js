const REQUEST_TIMEOUT_MS = 30_000;

export class ApiError extends Error {
  /**
   * @param {number} status The HTTP status, or 0 if the coordinator gave no response.
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * @param {string} path
 * @param {RequestInit} options
 * @returns {Promise<any>}
 */
export async function fetchJson(path, options = {}) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(path, { ...options, signal }).catch(() => {
    throw new ApiError(0, "The coordinator does not respond");
  });
  const body = await response.json().catch(() => null);
  if (response.ok && body) return body;
  if (body?.error?.message) throw new ApiError(response.status, body.error.message);
  throw new ApiError(
    0,
    `The response has HTTP status ${response.status}, and is incomplete or not from the coordinator`,
  );
}

/**
 * Like fetchJson, with the API key of this tab.
 * @param {string} path
 * @param {RequestInit} options
 * @param {string} apiKey
 */
export function callApi(path, options = {}, apiKey = sessionStorage.apiKey) {
  // No header can carry other characters.
  if (!/^[ -~]+$/.test(apiKey)) return Promise.reject(new ApiError(401, "Malformed API key"));
  // A browser resolves such a segment, also if it is percent-encoded, and so requests another route.
  if (/\/\.\.?(\/|\?|$)/.test(path)) {
    const message = 'A browser cannot request the id "." or "..". Use another HTTP client.';
    return Promise.reject(new ApiError(400, message));
  }
  const headers = { Authorization: `Bearer ${apiKey}`, "Content-Type": "application/json" };
  // The API can be behind a proxy's path prefix, as this file is.
  return fetchJson(new URL(`..${path}`, import.meta.url).href, { ...options, headers });
}
