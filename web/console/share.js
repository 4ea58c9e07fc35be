import { fetchJson } from "./api.js";
import { renderNote } from "./components.js";
import { createElement, getElement, showError } from "./dom.js";
import { FRAMES_PER_SECOND, formatCount, formatDate, formatPosition } from "./format.js";

const BUCKET_COUNT = 900;
const MIX_FORMATS = { opus: "Ogg Opus", flac: "FLAC", wav: "WAV" };

const pageQuery = new URLSearchParams(location.search);
const player = /** @type {HTMLAudioElement} */ (getElement("audio"));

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
  const { currentTime, paused } = player;
  player.autoplay = !paused;
  // The coordinator renders WAV by byte range, so playback starts at once at any position.
  player.src = makeTakeUrl(path, { format: "wav" });
  player.currentTime = currentTime;
}

/** @param {string} stemPath */
function renderSoloButton(stemPath) {
  const button = createElement("button", { class: "secondary", "aria-pressed": "false" }, "Solo");
  button.addEventListener("click", () => {
    const previous = document.querySelector("[aria-pressed=true]");
    previous?.setAttribute("aria-pressed", "false");
    button.setAttribute("aria-pressed", String(previous !== button));
    selectSource(previous === button ? "/mix" : stemPath);
  });
  return button;
}

/**
 * @param {Participant} participant
 * @param {number} index
 * @param {number} durationS
 */
function renderTrack({ member_id: memberId, name }, index, durationS) {
  const stemPath = `/stems/${memberId}`;
  const href = makeTakeUrl(stemPath, { format: "opus" });
  const download = createElement(
    "a",
    { class: "button", href, download: `${name}.opus` },
    "Download",
  );
  const controls = createElement("div", { class: "toolbar" }, renderSoloButton(stemPath), download);
  const label = createElement("div", {}, createElement("strong", { title: name }, name), controls);
  const waveform = createElement("div", { class: "waveform", id: `waveform-${memberId}` });
  waveform.onclick = (event) => {
    const { left, width } = waveform.getBoundingClientRect();
    player.currentTime = (durationS * (event.clientX - left)) / width;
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
    getElement(`#waveform-${stem.member_id}`).append(renderWaveform(stem.peaks, fullScale));
  }
}

/** @param {number} durationS */
function animatePlayhead(durationS) {
  const percent = Math.min(100, (100 * player.currentTime) / durationS);
  getElement("#tracks").style.setProperty("--progress", `${percent}%`);
  requestAnimationFrame(() => animatePlayhead(durationS));
}

async function showTake() {
  /** @type {Take} */
  const { state, description, frame_count: frameCount } = await fetchJson(makeTakeUrl(""));
  if (state !== "finished") throw new Error(`it is still ${state}`);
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
  getElement("#tracks").append(
    ...participants.map((participant, index) => renderTrack(participant, index, durationS)),
    createElement("div", { class: "track" }, createElement("div", { class: "axis" }, ...labels)),
  );
  for (const [format, label] of Object.entries(MIX_FORMATS)) {
    const href = makeTakeUrl("/mix", { format });
    getElement("#downloads").append(
      createElement("a", { class: "button", href, download: `mix.${format}` }, label),
    );
  }
  getElement("#take").hidden = false;
  selectSource("/mix");
  animatePlayhead(durationS);
  await showWaveforms();
}

player.addEventListener("error", () => showError("The audio could not be loaded."));
showTake().catch((error) => showError(`This take cannot be shown: ${error.message}`));
