import { createElement, getElement } from "../console/dom.js";
import { formatTime } from "../console/format.js";
import { watchSlider } from "./slider.js";

const ARROW_KEY_STEPS_MS = new Map([
  ["ArrowLeft", -5000],
  ["ArrowRight", 5000],
]);

/**
 * The audio element and its controls. Positions are the song's, in milliseconds, so they outlast a
 * change of the source or of its trim.
 */
export class Player {
  audio = /** @type {HTMLAudioElement} */ (getElement("audio"));
  #slider = /** @type {HTMLInputElement} */ (getElement("#position"));
  #button = getElement("#play");
  #onProgress;
  #range = { startMs: 0, endMs: 0 };
  #sourceStartMs = 0;
  /** Unlike the element's own state, these survive a failed load. */
  #isPlayRequested = false;
  #positionMs = 0;
  #isDragging = false;

  /** @param {(positionMs: number) => void} onProgress */
  constructor(onProgress) {
    this.#onProgress = onProgress;
    for (const type of ["play", "pause", "timeupdate", "ended", "waiting", "playing"])
      this.audio.addEventListener(type, () => this.#readState());
    this.#button.onclick = () => this.#setPlaying(!this.#isPlayRequested);
    // A seek can cost a request, so a drag seeks only at its end.
    watchSlider(this.#slider, {
      onPreview: (positionMs) => {
        this.#isDragging = true;
        this.#showProgress(positionMs);
      },
      onCommit: (positionMs) => this.#seekTo(positionMs),
      onCancel: () => {
        this.#isDragging = false;
        this.#showProgress(this.#positionMs);
      },
    });
    this.#slider.onkeydown = (event) => {
      const stepMs = ARROW_KEY_STEPS_MS.get(event.key);
      if (!stepMs) return;
      event.preventDefault();
      this.#seekTo(this.#positionMs + stepMs);
    };
  }

  /**
   * Sets the positions that are played. A player that is still at the start stays there.
   * @param {number} startMs
   * @param {number} endMs
   */
  setRange(startMs, endMs) {
    const isAtStart = this.#positionMs <= this.#range.startMs;
    if (isAtStart || this.#positionMs < startMs || this.#positionMs >= endMs)
      this.#positionMs = startMs;
    this.#range = { startMs, endMs };
    Object.assign(this.#slider, { min: startMs, max: endMs });
    getElement("#duration").textContent = formatTime(endMs - startMs);
  }

  /**
   * @param {string} url
   * @param {number} sourceStartMs The song position of the source's first sample.
   */
  loadSource(url, sourceStartMs) {
    this.#sourceStartMs = sourceStartMs;
    this.audio.src = url;
    this.#seekTo(this.#positionMs);
    this.#setPlaying(this.#isPlayRequested);
  }

  unloadSource() {
    this.#isPlayRequested = false;
    this.audio.removeAttribute("src");
    this.audio.load();
    this.showWaveform([]);
  }

  /** @param {number[]} peaks */
  showWaveform(peaks) {
    const fullScale = Math.max(0.01, ...peaks);
    const bars = peaks.map((peak, index) => {
      const height = Math.max(0.04, peak / fullScale);
      return createElement("rect", { x: index + 0.2, y: -height, width: 0.6, height: 2 * height });
    });
    const attributes = { viewBox: `0 -1 ${peaks.length} 2`, preserveAspectRatio: "none" };
    getElement("#waveform").replaceChildren(
      ...(bars.length > 0 ? [createElement("svg", attributes, ...bars)] : []),
    );
  }

  /** @param {boolean} isPlaying */
  #setPlaying(isPlaying) {
    this.#isPlayRequested = isPlaying;
    // The next source aborts this request, and the "error" event reports any other failure.
    if (isPlaying) this.audio.play().catch(() => {});
    else this.audio.pause();
    this.#showButton();
  }

  /** @param {number} positionMs */
  #seekTo(positionMs) {
    this.#isDragging = false;
    this.#positionMs = Math.min(Math.max(positionMs, this.#range.startMs), this.#range.endMs);
    this.audio.currentTime = (this.#positionMs - this.#sourceStartMs) / 1000;
    this.#showProgress(this.#positionMs);
  }

  #readState() {
    const { audio } = this;
    if (audio.error || audio.readyState === audio.HAVE_NOTHING) return;
    this.#isPlayRequested = !audio.paused;
    this.#positionMs = this.#sourceStartMs + 1000 * audio.currentTime;
    // A stem is not trimmed, so it goes on past the range.
    if (audio.ended || (!audio.paused && !audio.loop && this.#positionMs > this.#range.endMs)) {
      this.#setPlaying(false);
      this.#seekTo(this.#range.startMs);
    }
    this.#showButton();
    if (!this.#isDragging) this.#showProgress(this.#positionMs);
  }

  #showButton() {
    const isLoading = this.#isPlayRequested && this.audio.readyState < this.audio.HAVE_FUTURE_DATA;
    this.#button.setAttribute("aria-label", this.#isPlayRequested ? "Pause" : "Play");
    this.#button.setAttribute("aria-busy", String(isLoading));
  }

  /** @param {number} positionMs */
  #showProgress(positionMs) {
    const { startMs, endMs } = this.#range;
    const elapsed = formatTime(Math.max(0, positionMs - startMs));
    this.#slider.valueAsNumber = positionMs;
    this.#slider.setAttribute("aria-valuetext", elapsed);
    getElement("#elapsed").textContent = elapsed;
    const percent = (100 * (positionMs - startMs)) / (endMs - startMs);
    getElement("#timeline").style.setProperty("--progress", `${percent}%`);
    this.#onProgress(positionMs);
  }
}
