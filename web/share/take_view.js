/** @import { LyricLine } from "../room/types.js" */
/** @import { Performance, Singer } from "./types.js" */

import { createElement, getElement } from "../console/dom.js";
import { FRAMES_PER_SECOND, formatDate } from "../console/format.js";
import { renderLyrics } from "../console/lyrics.js";
import { getShareUrl, makeTakeUrl } from "./link.js";
import { Player } from "./player.js";

/** In order of preference. */
const PLAYBACK_TYPES = {
  m4a: 'audio/mp4; codecs="mp4a.40.2"',
  opus: 'audio/ogg; codecs="opus"',
  mp3: "audio/mpeg",
};
const DOWNLOAD_LABELS = { m4a: "M4A", mp3: "MP3", flac: "FLAC", wav: "WAV" };
const MAX_FILE_NAME_LENGTH = 60;
const MAX_POSITION_MS = 12 * 3600 * 1000;

/** @param {string[]} parts */
function makeFileName(...parts) {
  const name = parts.filter(Boolean).join(" - ");
  const characters = [...name.replace(/[\p{C}\\/:*?"<>|]/gu, "_")];
  return characters.slice(0, MAX_FILE_NAME_LENGTH).join("");
}

/**
 * Returns the query parameters that give a stem the passes that the performance has.
 * @param {Performance | null} performance
 * @param {number} memberId
 * @returns {Record<string, string>}
 */
function makePassParameters(performance, memberId) {
  const singer = performance?.rendition.mix.singers.find((entry) => entry.member_id === memberId);
  /** @param {number} positionMs A mix rounds it down to a frame. */
  const toSeconds = (positionMs) =>
    Math.floor((positionMs * FRAMES_PER_SECOND) / 1000) / FRAMES_PER_SECOND;
  const choices = (singer?.passes ?? []).map(
    ({ segment, start_ms: startMs = 0, end_ms: endMs = MAX_POSITION_MS }) =>
      `${memberId}:${segment}:${toSeconds(startMs)}-${toSeconds(endMs)}`,
  );
  return choices.length > 0 ? { pass: choices.join(",") } : {};
}

/** The player, the lyrics, the singers and the downloads. */
export class TakeView {
  player = new Player((positionMs) => this.#showLyrics(positionMs));
  /** @type {Performance | null} */
  #performance = null;
  #title = "";
  /** @type {LyricLine[]} */
  #lyricLines = [];
  #positionMs = 0;
  /** @type {number | null} */
  #soloMemberId = null;
  #refreshPage;

  /** @param {() => Promise<boolean>} refreshPage Resolves to whether the take is readable. */
  constructor(refreshPage) {
    this.#refreshPage = refreshPage;
    getElement("#share").onclick = () => this.#shareLink();
  }

  /**
   * @param {string} title
   * @param {LyricLine[]} lyricLines
   */
  showSong(title, lyricLines) {
    this.#title = title;
    this.#lyricLines = lyricLines;
    this.#showLyrics(this.#positionMs);
    this.#showLabels();
  }

  /** @param {Performance | null} performance Null drops the names and the audio. */
  showPerformance(performance) {
    this.#performance = performance;
    getElement("main").hidden = !performance;
    this.#showLabels();
    if (!performance) return this.player.unloadSource();
    const { take, rendition } = performance;
    if (!take.stems.some((stem) => stem.member_id === this.#soloMemberId))
      this.#soloMemberId = null;
    const startMs = rendition.mix.trim_start_ms ?? 0;
    this.player.setRange(startMs, startMs + rendition.duration_ms);
    this.player.showWaveform([]);
    this.loadAudio();
  }

  loadAudio() {
    if (!this.#performance) return;
    const { take, rendition } = this.#performance;
    this.#showSoloButtons();
    if (this.#soloMemberId !== null) {
      // WAV starts at once at any position. Chromium reuses the audio that the page has loaded
      // from a URL, whatever Cache-Control says, so the URL changes with the take.
      const parameters = {
        format: "wav",
        cache_key: String(take.manifest_revision),
        ...makePassParameters(this.#performance, this.#soloMemberId),
      };
      return this.player.loadSource(makeTakeUrl(`/stems/${this.#soloMemberId}`, parameters), 0);
    }
    const [format] = Object.entries(PLAYBACK_TYPES).find(([, type]) =>
      this.player.audio.canPlayType(type),
    ) ?? ["wav"];
    this.player.loadSource(
      makeTakeUrl("/rendition", { format, version: rendition.version }),
      rendition.mix.trim_start_ms ?? 0,
    );
  }

  /** @param {number} positionMs */
  #showLyrics(positionMs) {
    this.#positionMs = positionMs;
    getElement("#lyrics").hidden = this.#lyricLines.length === 0;
    renderLyrics(this.#lyricLines, positionMs);
  }

  #showLabels() {
    if (!this.#performance) {
      for (const selector of ["h1", "#names", "#singers", "#downloads", "#details"])
        getElement(selector).replaceChildren();
      document.title = "Shared take";
      return this.#showMetadata(null);
    }
    const { link, take } = this.#performance;
    const { song, participants, started_unix_ms: startedUnixMs } = take.description;
    const title = this.#title || song?.id || "Untitled take";
    const names = participants.map(({ name }) => name);
    document.title = getElement("h1").textContent = title;
    getElement("#names").replaceChildren(
      ...names.flatMap((name) => [", ", createElement("bdi", {}, name)]).slice(1),
    );
    const fileName = makeFileName(title, names.join(", "));
    getElement("#downloads").replaceChildren(
      ...Object.entries(DOWNLOAD_LABELS).map(([format, label]) =>
        this.#renderDownload(label, "the song as " + label, "/rendition", { format }, fileName),
      ),
    );
    const singers = link.is_limited_to_mix ? [] : participants;
    getElement("#voices").hidden = singers.length === 0;
    getElement("#singers").replaceChildren(
      ...singers.map((singer) => this.#renderSinger(singer, title)),
    );
    this.#showSoloButtons();
    const expiry = link.expires_unix_ms
      ? `\nThis link ends ${formatDate(link.expires_unix_ms)}`
      : "";
    getElement("#details").textContent = `Recorded ${formatDate(startedUnixMs)}${expiry}`;
    this.#showMetadata({ title, artist: names.join(", ") });
  }

  /** @param {MediaMetadataInit | null} metadata For a phone's lock screen, and the preview tags. */
  #showMetadata(metadata) {
    document.querySelector('meta[property="og:description"]')?.remove();
    if (navigator.mediaSession)
      navigator.mediaSession.metadata = metadata && new MediaMetadata(metadata);
  }

  /**
   * @param {Singer} singer
   * @param {string} title
   */
  #renderSinger({ member_id: memberId, name }, title) {
    const attributes = { "aria-label": `Solo ${name}`, "data-member-id": memberId };
    const button = createElement("button", attributes, "Solo");
    button.addEventListener("click", () => {
      this.#soloMemberId = this.#soloMemberId === memberId ? null : memberId;
      this.loadAudio();
      this.#refreshPage();
    });
    const path = `/stems/${memberId}`;
    const fileName = makeFileName(title, name);
    const parameters = { format: "flac", ...makePassParameters(this.#performance, memberId) };
    const download = this.#renderDownload("Download", name, path, parameters, fileName);
    return createElement("li", {}, createElement("bdi", {}, name), button, download);
  }

  #showSoloButtons() {
    for (const button of document.querySelectorAll("[data-member-id]")) {
      const isSolo = button.getAttribute("data-member-id") === String(this.#soloMemberId);
      button.setAttribute("aria-pressed", String(isSolo));
    }
  }

  /**
   * A page is not told of a failed download, so the link first checks that the take is readable.
   * @param {string} text
   * @param {string} subject
   * @param {string} path
   * @param {Record<string, string>} parameters They include `format`.
   * @param {string} fileName
   */
  #renderDownload(text, subject, path, parameters, fileName) {
    const key = `${path}.${parameters.format}`;
    const attributes = {
      class: "button",
      href: makeTakeUrl(path, parameters),
      download: `${fileName}.${parameters.format}`,
      "aria-label": `Download ${subject}`,
      "data-key": key,
    };
    const link = createElement("a", attributes, text);
    link.addEventListener("click", async (event) => {
      event.preventDefault();
      if (!(await this.#refreshPage())) return;
      const currentLink = [...document.links].find((entry) => entry.dataset.key === key);
      /** @type {HTMLElement | undefined} */ (currentLink?.cloneNode())?.click();
    });
    return link;
  }

  async #shareLink() {
    const url = getShareUrl();
    // The call fails also if the user cancels it.
    if (navigator.share) return navigator.share({ title: document.title, url }).catch(() => {});
    const status = getElement("#share-status");
    try {
      await navigator.clipboard.writeText(url);
      status.textContent = "The link is copied.";
    } catch {
      status.textContent = url;
    }
    status.hidden = false;
  }
}
