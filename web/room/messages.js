// Turns the errors of the API, the package and the browser into what a guest can act on.

import { showError } from "../console/dom.js";

const UNREACHABLE = "The server cannot be reached. Check your connection, and try again.";
const MICROPHONE_DENIED =
  "The microphone is blocked. Allow it for this site in your browser's settings, and try again.";

/**
 * The first pattern that matches "CODE: MESSAGE" applies. This only chooses the wording: what the
 * page does depends on an error's code alone.
 * @type {[RegExp, string][]}
 */
const MESSAGES = [
  [/^NotAllowedError|^permission_denied: no microphone/, MICROPHONE_DENIED],
  [
    /^NotFoundError|^not_found: no microphone/,
    "No microphone was found. Connect one, and try again.",
  ],
  [
    /^NotReadableError|: no microphone/,
    "The microphone cannot be opened. Close other apps that use it, and try again.",
  ],
  [/^unauthenticated: .*expired/, "This link has expired. Ask the host for a new one."],
  [
    /^unauthenticated/,
    "This link is not valid. Check that you opened all of it, or ask the host for a new one.",
  ],
  [
    /^permission_denied: .*invitation (was revoked|has expired)/,
    "This link no longer works. Ask the host for a new one.",
  ],
  [/^permission_denied: .*removed/, "You were removed from the room."],
  [/^conflict: .*no seat from an invitation/, "This member has left, or did not come by a link."],
  [
    /^permission_denied: .*undo a host's mute/,
    "The host has muted you. Only a host can unmute you.",
  ],
  [
    /^(permission_denied|conflict): .*(another app instance|replaced)/,
    "You have joined the room from another tab.",
  ],
  [
    /^conflict: .*seats of the room are taken/,
    "The room is full. Try again when someone has left.",
  ],
  [
    /^not_found: .*room|^conflict: the room is closed/,
    "This room has closed. Ask the host for a new link.",
  ],
  [/the page was closed or left/, "You left the page, so the microphone was turned off."],
  [
    /real sample rate/,
    "This device could not keep up with the sound, so your voice may have gaps or be off the beat. Close other apps before you sing again.",
  ],
  [
    /frames were not captured/,
    "Your microphone or sound stopped during a song, so a part of your voice is missing from that recording.",
  ],
  [/^invalid_argument: name /, "Enter a name that is not blank or too long."],
  [/^rate_limited/, "That was too fast. Wait a moment, and try again."],
  [/^unavailable|^no_capacity/, UNREACHABLE],
  [/^unknown_outcome/, "The server did not confirm that. Check your connection."],
];

/** Of the last action, if it failed. */
let actionErrorCode = "";

/** @param {any} error */
export function describeError(error) {
  const text = `${typeof error.code === "string" ? error.code : error.name}: ${error.message}`;
  const [, message] = MESSAGES.find(([pattern]) => pattern.test(text)) ?? [];
  return (
    message ??
    error.message
      .replace(/^./, (/** @type {string} */ first) => first.toUpperCase())
      .replace(/\.?$/, ".")
  );
}

/**
 * Runs what a guest asked for, with `control` disabled meanwhile, and shows its failure.
 * @param {Element} control
 * @param {() => unknown} action
 */
export async function runAction(control, action) {
  showError("");
  actionErrorCode = "";
  control.toggleAttribute("disabled", true);
  try {
    await action();
  } catch (/** @type {any} */ error) {
    actionErrorCode = error.code;
    showError(describeError(error));
  } finally {
    control.toggleAttribute("disabled", false);
  }
}

/**
 * Hides the failure of the last action if it has one of `codes`, because its cause has ended.
 * @param {string[]} codes
 */
export function clearError(...codes) {
  if (!codes.includes(actionErrorCode)) return;
  actionErrorCode = "";
  showError("");
}
