/** Limits the wait for a response's headers, and not for its body. */
const RESPONSE_TIMEOUT_MS = 10_000;

/** Has the `code` of the API's error, as the package's errors do. */
export class ApiError extends Error {
  /** @param {{ code: string, message: string }} detail */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/**
 * Resolves with a successful response. It is a POST if there is a `body`.
 * @param {string} bearer An invitation's token, or a ticket.
 * @param {string} path Relative to /v1/.
 * @param {object} [body]
 */
export async function sendRequest(bearer, path, body) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), RESPONSE_TIMEOUT_MS);
  const unreachable = { code: "unavailable", message: "the server does not answer" };
  const response = await fetch(`../v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${bearer}` },
    body: JSON.stringify(body),
    signal: controller.signal,
  }).catch(() => null);
  clearTimeout(timer);
  if (response?.ok) return response;
  throw new ApiError((await response?.json().catch(() => null))?.error ?? unreachable);
}

/** @type {(bearer: string, path: string, body?: object) => Promise<any>} */
export async function callApi(bearer, path, body) {
  return (await sendRequest(bearer, path, body)).json();
}

/**
 * True unless the server has refused the request for good.
 * @param {any} error
 */
export function isTemporary(error) {
  return ![
    "invalid_argument",
    "unauthenticated",
    "permission_denied",
    "not_found",
    "conflict",
  ].includes(error.code);
}

/**
 * Calls `action` at once, and `intervalMs` after each call has ended, until `signal` aborts. A
 * failed call is simply repeated.
 * @param {() => Promise<unknown>} action
 * @param {number} intervalMs
 * @param {AbortSignal} signal
 */
export async function runPeriodically(action, intervalMs, signal) {
  while (!signal.aborted) {
    await action().catch(console.warn);
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
