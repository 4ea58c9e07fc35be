/** @import { StoredSong } from "../room/types.js" */
/** @import { LinkDescription, Performance } from "./types.js" */

import { ApiError, fetchJson } from "../console/api.js";
import { showError } from "../console/dom.js";
import { describePermanentFailure, fetchLink, makeTakeUrl } from "./link.js";
import { MixEditor } from "./mix_editor.js";
import { TakeView } from "./take_view.js";

const WAVEFORM_BAR_COUNT = 72;
const MIN_RETRY_DELAY_MS = 1000;
const MAX_RETRY_DELAY_MS = 16_000;
/** How long an open page can keep a revoked link, a deleted take or an erased singer. */
const REFRESH_INTERVAL_MS = 5000;

const view = new TakeView(refreshPage);
const editor = new MixEditor(refreshPage);
const { audio } = view.player;

/** @type {Performance | null} */
let shownPerformance = null;
let runningRefresh = Promise.resolve(false);
/** @type {Promise<boolean> | null} */
let queuedRefresh = null;
let needsSong = true;
let needsWaveform = false;
let hasEnded = false;
let retryDelayMs = MIN_RETRY_DELAY_MS;
let retryTimer = 0;

/** @param {Performance | null} performance */
function showPerformance(performance) {
  shownPerformance = performance;
  needsWaveform = performance !== null;
  view.showPerformance(performance);
  editor.showPerformance(performance);
}

/** @param {LinkDescription} link */
function getLinkVersion(link) {
  return `${link.manifest_revision} ${link.saved_mix.etag} ${link.member_id}`;
}

/** @param {LinkDescription} link */
async function loadPerformance(link) {
  const pendingTake = fetchJson(makeTakeUrl(""));
  try {
    const [take, rendition] = await Promise.all([
      pendingTake,
      fetchJson(makeTakeUrl("/rendition/description")),
    ]);
    const isChanged =
      !shownPerformance ||
      rendition.version !== shownPerformance.rendition.version ||
      getLinkVersion(link) !== getLinkVersion(shownPerformance.link);
    if (isChanged) showPerformance({ link, take, rendition });
  } catch (error) {
    // The change can be an erasure.
    if (link.manifest_revision !== shownPerformance?.link.manifest_revision) showPerformance(null);
    throw error;
  }
}

/** The page works without these, so a later refresh repeats what fails. */
function loadSong() {
  needsSong = false;
  fetchJson(makeTakeUrl("/song")).then(
    (/** @type {StoredSong} */ song) => view.showSong(song.title, song.lyrics?.lines ?? []),
    () => (needsSong = true),
  );
}

/** @param {Performance} performance */
function loadWaveform(performance) {
  needsWaveform = false;
  const { version } = performance.rendition;
  const parameters = { bucket_count: String(WAVEFORM_BAR_COUNT), version };
  fetchJson(makeTakeUrl("/rendition/peaks", parameters)).then(
    ({ peaks }) => performance === shownPerformance && view.player.showWaveform(peaks),
    () => (needsWaveform ||= performance === shownPerformance),
  );
}

/** @param {Error} error */
function showFailure(error) {
  const permanentCause = describePermanentFailure(error);
  hasEnded = permanentCause !== undefined;
  if (hasEnded) {
    showError(`This take cannot be shown: ${permanentCause}.`);
    return showPerformance(null);
  }
  const causes = { 0: "the server cannot be reached", 409: "it is not finished yet" };
  const cause = (error instanceof ApiError && Reflect.get(causes, error.status)) || error.message;
  showError(`This take cannot be loaded now: ${cause}.`);
  if (retryTimer) return;
  retryTimer = setTimeout(retryLoading, retryDelayMs);
  retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
}

async function loadPage() {
  try {
    const link = await fetchLink();
    if (needsSong) loadSong();
    // A rendition's version changes also with its song, and its former URL then fails.
    const isCurrent =
      shownPerformance &&
      getLinkVersion(link) === getLinkVersion(shownPerformance.link) &&
      !audio.error;
    if (!isCurrent) await loadPerformance(link);
    if (needsWaveform && shownPerformance) loadWaveform(shownPerformance);
  } catch (error) {
    showFailure(/** @type {Error} */ (error));
    return false;
  }
  if (audio.error) showFailure(new Error("its audio did not arrive"));
  else showError("");
  return true;
}

/** Shows the take as it is after this call, or why it cannot be read. Resolves to whether it can. */
function refreshPage() {
  queuedRefresh ??= runningRefresh.then(() => {
    queuedRefresh = null;
    return (runningRefresh = loadPage());
  });
  return queuedRefresh;
}

/** A page that is neither seen nor heard sends no request. One that failed has its retry timer. */
function refreshOpenPage() {
  if (!hasEnded && !retryTimer && !(document.hidden && audio.paused)) refreshPage();
}

/** After an error, an audio element does not load its source again by itself. */
async function retryLoading() {
  clearTimeout(retryTimer);
  retryTimer = 0;
  if ((await refreshPage()) && audio.error) view.loadAudio();
}

// An audio element does not tell why a request failed, and retries some failures silently.
for (const type of ["error", "play", "stalled"]) audio.addEventListener(type, refreshPage);
audio.addEventListener("loadedmetadata", () => {
  retryDelayMs = MIN_RETRY_DELAY_MS;
  if (shownPerformance) showError("");
});
addEventListener("online", retryLoading);
// A singer has opened their own link in a tab that shows the public one.
addEventListener("hashchange", () => location.reload());
document.addEventListener("visibilitychange", refreshOpenPage);
setInterval(refreshOpenPage, REFRESH_INTERVAL_MS);
refreshPage();
