/** Changes an audio element's source without losing its position or whether it plays. */
export class SharePlayer {
  #audio;
  /** Unlike the element's own state, these survive a failed load. */
  #isPlayRequested = false;
  #positionS = 0;

  /** @param {HTMLAudioElement} audio */
  constructor(audio) {
    this.#audio = audio;
    for (const type of ["play", "pause", "timeupdate"])
      audio.addEventListener(type, () => this.#saveState());
  }

  /** @param {string} url */
  loadSource(url) {
    this.#saveState();
    this.#audio.src = url;
    this.#audio.currentTime = this.#positionS;
    // The next source aborts this request, and the "error" event reports any other failure.
    if (this.#isPlayRequested) this.#audio.play().catch(() => {});
  }

  /** @param {number} positionS */
  seekTo(positionS) {
    this.#audio.currentTime = this.#positionS = positionS;
  }

  #saveState() {
    if (this.#audio.error) return;
    this.#isPlayRequested = !this.#audio.paused;
    this.#positionS = this.#audio.currentTime;
  }
}
