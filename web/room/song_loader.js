/** @import { Client, Song } from "../../browser/src/types.js" */
/** @import { StoredSong } from "./types.js" */

import { callApi, isTemporary, sendRequest } from "./api.js";

/** That of stored tracks. Decoding at another rate would resample them twice. */
const TRACK_RATE_HZ = 48000;
const RETRY_DELAY_MS = 2000;

/** Keeps the client's backing track equal to the room's song, and tells the room when it is. */
export class SongLoader {
  /** @type {StoredSong | null} */
  song = null;
  /** @type {"loading" | "loaded" | "unavailable"} */
  state = "loaded";
  /** Of the track's download, from 0 to 1. */
  progress = 0;
  #client;
  #ticket;
  #songId = "";
  #isBusy = false;

  /**
   * @param {Client} client
   * @param {string} ticket
   */
  constructor(client, ticket) {
    this.#client = client;
    this.#ticket = ticket;
  }

  /** Call it at each status. */
  async update() {
    const { room } = this.#client.getStatus();
    const songId = room?.song?.id ?? "";
    if (songId !== this.#songId) {
      this.#songId = songId;
      this.song = null;
      this.progress = 0;
      this.state = songId ? "loading" : "loaded";
      await this.#client.setBacking(null);
    }
    if (this.#isBusy || !room?.song) return;
    this.#isBusy = true;
    try {
      const isUnready = room.members.some((member) => member.isSelf && !member.isReady);
      if (this.state === "loading") await this.#loadSong(room.song);
      else if (this.state === "loaded" && isUnready) await this.#client.setReady(true);
    } catch (error) {
      console.warn(error);
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
    this.#isBusy = false;
  }

  /**
   * Fails if the room's song changes meanwhile.
   * @param {string} path
   * @param {StoredSong} song
   */
  async #downloadTrack(path, song) {
    const bytes = new Uint8Array(song.track_bytes);
    let size = 0;
    const write = (/** @type {Uint8Array} */ part) => {
      if (this.song !== song) throw new Error("the room's song has changed");
      bytes.set(part, size);
      size += part.length;
      this.progress = size / bytes.length;
    };
    await (await sendRequest(this.#ticket, path)).body?.pipeTo(new WritableStream({ write }));
    return bytes.buffer;
  }

  /** @param {Song} roomSong */
  async #loadSong({ id }) {
    const path = `member/songs/${encodeURIComponent(id)}`;
    try {
      const song = await callApi(this.#ticket, path);
      if (id !== this.#songId) return;
      this.song = song;
      const bytes = await this.#downloadTrack(`${path}/track`, song);
      const track = await new OfflineAudioContext(1, 1, TRACK_RATE_HZ).decodeAudioData(bytes);
      if (id === this.#songId) await this.#client.setBacking(track);
      if (id === this.#songId && this.song) this.state = "loaded";
    } catch (/** @type {any} */ error) {
      // A seat that was lost in an outage returns.
      const mayRecover = isTemporary(error) || error.code === "permission_denied";
      if (mayRecover && error.name !== "EncodingError") throw error;
      if (id === this.#songId) this.state = "unavailable";
    }
  }
}
