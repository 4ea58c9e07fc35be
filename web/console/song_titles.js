import { callApi } from "./api.js";

const STORED_SONG_ID = /^[\da-f]{16}$/;
/** A song can be added or renamed later, and a request can fail. */
const RELOAD_INTERVAL_MS = 60_000;

/** @type {Map<string, { title: string, reloadTimeMs: number }>} */
const entriesBySongId = new Map();

/**
 * Returns a stored song's title once it has loaded, and otherwise `songId`.
 * @param {string} songId
 */
export function getSongTitle(songId = "") {
  if (!STORED_SONG_ID.test(songId)) return songId;
  const entry = entriesBySongId.get(songId) ?? { title: songId, reloadTimeMs: 0 };
  entriesBySongId.set(songId, entry);
  if (performance.now() >= entry.reloadTimeMs) {
    entry.reloadTimeMs = performance.now() + RELOAD_INTERVAL_MS;
    callApi(`/v1/songs/${songId}`).then(({ title }) => (entry.title = title), console.warn);
  }
  return entry.title;
}
