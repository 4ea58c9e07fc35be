/** @import { ErrorCode } from "./types.js" */

/**
 * In the order of cuckoo::ErrorCode, which starts at 1.
 * @type {ErrorCode[]}
 */
const MODULE_ERROR_CODES = [
  "invalid_argument",
  "unauthenticated",
  "permission_denied",
  "not_found",
  "conflict",
  "rate_limited",
  "no_capacity",
  "unavailable",
  "unknown_outcome",
  "data_loss",
];

export class CuckooError extends Error {
  name = "CuckooError";

  /**
   * @param {ErrorCode} code
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** @param {{ code: number, message: string }} error */
export function decodeError({ code, message }) {
  return new CuckooError(MODULE_ERROR_CODES[code - 1] ?? "internal", message);
}

/**
 * @param {string} name
 * @param {unknown} value
 * @param {number} min
 * @param {number} max
 */
export function checkNumber(name, value, min, max) {
  if (typeof value === "number" && value >= min && value <= max) return value;
  throw new CuckooError("invalid_argument", `${name} must be from ${min} to ${max}, not ${value}`);
}

/**
 * @param {string} name
 * @param {unknown} value
 */
export function checkText(name, value) {
  if (typeof value === "string" && value !== "" && !/\p{Surrogate}/u.test(value)) return value;
  throw new CuckooError("invalid_argument", `${name} must be a well-formed, non-empty string`);
}
