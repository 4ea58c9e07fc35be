import { ApiError, fetchJson } from "./api.js";
import { renderNote } from "./components.js";
import { createElement, getElement, showError } from "./dom.js";
import { FRAMES_PER_SECOND, formatCount, formatDate, formatPosition } from "./format.js";
import { SharePlayer } from "./share_player.js";

const BUCKET_COUNT = 900;
const MIX_FORMATS = { opus: "Ogg Opus", flac: "FLAC", wav: "WAV" };
const MIN_RETRY_DELAY_MS = 1000;
const MAX_RETRY_DELAY_MS = 16_000;
/** How long an open page can keep a deleted take or an erased singer. */
const REFRESH_INTERVAL_MS = 5000;
/**
 * By HTTP status, the failures that no retry can fix.
 * @type {Record<number, string>}
 */
const PERMANENT_FAILURES = {
  400: "the link is incomplete or mistyped",
  401: "the link has expired or is mistyped",
  403: "the link is for another take",
  404: "it has been deleted",
};

const pageQuery = new URLSearchParams(location.search);
const audio = /** @type {HTMLAudioElement} */ (getElement("audio"));
const player = new SharePlayer(audio);

/** @type {Take | null} */
let shownTake = null;
/** Relative to the take: the mix or a stem. */
let sourcePath = "/mix";
/** @type {Promise<boolean> | null} */
let pendingRefresh = null;
let needsWaveforms = false;
let retryDelayMs = MIN_RETRY_DELAY_MS;
let retryTimer = 0;

/**
 * @param {string} path Relative to the take.
 * @param {Record<string, string>} parameters
 */
function makeTakeUrl(path, parameters = {}) {
  const query = new URLSearchParams({ ...parameters, token: pageQuery.get("token") ?? "" });
  return `/v1/takes/${encodeURIComponent(pageQuery.get("take") ?? "")}${path}?${query}`;
}

/** @param {string} path The mix or a stem, which continues at the current position. */
function selectSource(path) {
  sourcePath = path;
  for (const button of document.querySelectorAll("[data-stem]"))
    button.setAttribute("aria-pressed", String(button.getAttribute("data-stem") === path));
  // Chromium reuses the audio that the page has loaded from a URL, whatever Cache-Control says.
  const cacheKey = String(shownTake?.manifest_revision);
  // The coordinator renders WAV by byte range, so playback starts at once at any position.
  player.loadSource(makeTakeUrl(path, { format: "wav", cache_key: cacheKey }));
}

/** @param {string} stemPath */
function renderSoloButton(stemPath) {
  const button = createElement("button", { class: "secondary", "data-stem": stemPath }, "Solo");
  button.addEventListener("click", () => {
    selectSource(sourcePath === stemPath ? "/mix" : stemPath);
    refreshTake();
  });
  return button;
}

/**
 * A page is not told of a failed download, so the link first checks that the take is readable.
 * @param {string} label
 * @param {string} href
 * @param {string} fileName
 */
function renderDownloadLink(label, href, fileName) {
  const link = createElement("a", { class: "button", href, download: fileName }, label);
  link.addEventListener("click", async (event) => {
    event.preventDefault();
    if ((await refreshTake()) && document.querySelector(`a[href="${href}"]`))
      /** @type {HTMLElement} */ (link.cloneNode()).click();
  });
  return link;
}

/**
 * @param {Participant} participant
 * @param {number} index
 * @param {number} durationS
 */
function renderTrack({ member_id: memberId, name }, index, durationS) {
  const stemPath = `/stems/${memberId}`;
  const href = makeTakeUrl(stemPath, { format: "opus" });
  const download = renderDownloadLink("Download", href, `${name}.opus`);
  const controls = createElement("div", { class: "toolbar" }, renderSoloButton(stemPath), download);
  const label = createElement("div", {}, createElement("strong", { title: name }, name), controls);
  const waveform = createElement("div", { class: "waveform", id: `waveform-${memberId}` });
  waveform.onclick = (event) => {
    const { left, width } = waveform.getBoundingClientRect();
    player.seekTo((durationS * (event.clientX - left)) / width);
  };
  const track = createElement("div", { class: "track" }, label, waveform);
  // Steps of the golden angle keep any number of hues apart.
  track.style.color = `hsl(${250 + 137.5 * index} 80% 72%)`;
  return track;
}

/**
 * @param {number[]} peaks
 * @param {number} fullScale
 */
function renderWaveform(peaks, fullScale) {
  const heights = peaks.map((peak) => Math.max(0.01, (0.9 * peak) / fullScale).toFixed(3));
  const upperEdge = heights.map((height, index) => `${index + 0.5},-${height}`);
  const lowerEdge = heights.map((height, index) => `${index + 0.5},${height}`).reverse();
  const outline = createElement("path", { d: `M${[...upperEdge, ...lowerEdge].join(" ")}Z` });
  return createElement(
    "svg",
    { viewBox: `0 -1 ${peaks.length} 2`, preserveAspectRatio: "none" },
    outline,
  );
}

async function showWaveforms() {
  /** @type {{stems: {member_id: number, peaks: number[]}[]}} */
  const { stems } = await fetchJson(makeTakeUrl("/peaks", { bucket_count: String(BUCKET_COUNT) }));
  const fullScale = Math.max(0.01, ...stems.map((stem) => Math.max(...stem.peaks)));
  for (const stem of stems) {
    document
      .querySelector(`#waveform-${stem.member_id}`)
      ?.replaceChildren(renderWaveform(stem.peaks, fullScale));
  }
}

function animatePlayhead() {
  const fraction = (audio.currentTime * FRAMES_PER_SECOND) / (shownTake?.frame_count ?? 1);
  getElement("#tracks").style.setProperty("--progress", `${Math.min(100, 100 * fraction)}%`);
  requestAnimationFrame(animatePlayhead);
}

/** @param {Take} take */
function showTake(take) {
  const { description, frame_count: frameCount } = take;
  const { song, participants, started_unix_ms: startedUnixMs } = description;
  const durationS = frameCount / FRAMES_PER_SECOND;

  document.title = getElement("h1").textContent = song?.id || "Untitled take";
  const details = [
    formatCount(participants.length, "singer"),
    formatPosition(frameCount),
    formatDate(startedUnixMs),
  ];
  getElement("#details").textContent = details.join(" · ");
  const labels = [0, 1, 2, 3, 4].map((index) =>
    renderNote(formatPosition((frameCount * index) / 4)),
  );
  getElement("#tracks").replaceChildren(
    ...participants.map((participant, index) => renderTrack(participant, index, durationS)),
    createElement("div", { class: "track" }, createElement("div", { class: "axis" }, ...labels)),
  );
  getElement("#take").hidden = false;
  shownTake = take;
  needsWaveforms = true;
  selectSource(document.querySelector(`[data-stem="${sourcePath}"]`) ? sourcePath : "/mix");
}

/** Drops the names and the audio that the page has loaded. */
function removeTake() {
  audio.removeAttribute("src");
  audio.load();
  getElement("#take").hidden = true;
  for (const selector of ["h1", "#details", "#tracks"]) getElement(selector).replaceChildren();
  document.title = "Cuckoo Stage take";
  shownTake = null;
}

/** @param {Error} error */
function showFailure(error) {
  const permanentCause = error instanceof ApiError && PERMANENT_FAILURES[error.status];
  if (permanentCause) {
    showError(`This take cannot be shown: ${permanentCause}.`);
    removeTake();
    return;
  }
  const isOffline = error instanceof ApiError && error.status === 0;
  showError(
    `This take cannot be loaded now: ${isOffline ? "the server cannot be reached" : error.message}.`,
  );
  if (retryTimer) return;
  retryTimer = setTimeout(retryLoading, retryDelayMs);
  retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
}

async function loadTake() {
  if (!pageQuery.get("take") || !pageQuery.get("token"))
    throw new ApiError(400, "take and token are required");
  /** @type {Take} */
  const take = await fetchJson(makeTakeUrl(""));
  if (take.state !== "finished") throw new Error(`it is still ${take.state}`);
  if (take.manifest_revision !== shownTake?.manifest_revision) showTake(take);
  if (needsWaveforms) {
    needsWaveforms = false;
    showWaveforms().catch((error) => {
      needsWaveforms = true;
      showFailure(error);
    });
  }
  if (audio.error) showFailure(new Error("its audio did not arrive"));
  else showError("");
}

/** Shows the take as it is now, or why it cannot be read. Resolves to whether it can. */
function refreshTake() {
  pendingRefresh ??= loadTake()
    .then(() => true)
    .catch((error) => {
      showFailure(error);
      return false;
    })
    .finally(() => (pendingRefresh = null));
  return pendingRefresh;
}

/** A page that is neither seen nor heard sends no request. One that failed has its retry timer. */
function refreshOpenTake() {
  if (shownTake && !retryTimer && !(document.hidden && audio.paused)) refreshTake();
}

/** After an error, the browser's own controls do not load the source again. */
async function retryLoading() {
  clearTimeout(retryTimer);
  retryTimer = 0;
  if ((await refreshTake()) && audio.error) selectSource(sourcePath);
}

for (const [format, label] of Object.entries(MIX_FORMATS)) {
  getElement("#downloads").append(
    renderDownloadLink(label, makeTakeUrl("/mix", { format }), `mix.${format}`),
  );
}
// An audio element does not tell why a request failed, and retries some failures silently.
for (const type of ["error", "play", "seeking", "stalled"])
  audio.addEventListener(type, refreshTake);
audio.addEventListener("loadedmetadata", () => shownTake && showError(""));
addEventListener("online", retryLoading);
document.addEventListener("visibilitychange", refreshOpenTake);
setInterval(refreshOpenTake, REFRESH_INTERVAL_MS);
animatePlayhead();
refreshTake();
