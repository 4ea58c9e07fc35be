/** @import { Client, Room } from "../../browser/src/types.js" */
/** @import { SongView } from "./song_view.js" */
/** @import { Invitation, StoredSong } from "./types.js" */

import { createElement, getElement, patchChildren } from "../console/dom.js";
import { callApi } from "./api.js";
import { getInput, setAction, setText, setVisible } from "./elements.js";
import { runAction } from "./messages.js";

const FRAME_MS = 20;
/** Keeps a long list of songs within a member's rate limit. */
const PAGE_INTERVAL_MS = 250;
/** A room applies 3 playback commands a second. */
const SEEK_INTERVAL_MS = 400;

/**
 * Resolves with the value of the button that closes the dialog, which is empty for a cancellation.
 * @param {string} selector
 * @returns {Promise<string>}
 */
function showDialog(selector) {
  const dialog = /** @type {HTMLDialogElement} */ (getElement(selector));
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue)));
}

/** What only a host sees. The server checks each right by itself. */
export class HostControls {
  #client;
  #ticket;
  /** @type {StoredSong[]} */
  #songs = [];
  /** @type {Invitation[]} */
  #guestInvitations = [];
  /** The newest position that is not sent yet. @type {number | null} */
  #pendingSeekMs = null;
  #isSendingSeek = false;

  /**
   * @param {Client} client
   * @param {string} ticket
   * @param {SongView} songView
   */
  constructor(client, ticket, songView) {
    this.#client = client;
    this.#ticket = ticket;
    setAction("#play", () => client.play());
    setAction("#pause", () => client.pause());
    setAction("#stop", () => client.stop());
    setAction("#replace-link", () => this.#replaceLink());
    setAction("#copy-link", async () => {
      await navigator.clipboard.writeText(getInput("#invitation-link").value);
      setText("#copy-link", "Copied");
    });
    const slider = getInput("#position");
    slider.oninput = () => (songView.isSeeking = true);
    slider.onchange = async () => {
      this.#pendingSeekMs = slider.valueAsNumber;
      if (this.#isSendingSeek) return;
      await this.#sendSeeks();
      songView.isSeeking = false;
    };
    // A drag that ends where it began has no "change".
    slider.onpointerup = slider.onpointercancel = () =>
      setTimeout(() => (songView.isSeeking = false), 1000);
    const choice = getInput("#song-choice");
    choice.onfocus = () => this.#listSongs().catch(console.warn);
    choice.onchange = () => runAction(choice, () => this.#chooseSong(choice.value));
    getElement("#members").onclick = ({ target }) =>
      this.#handleMemberClick(/** @type {Element} */ (target));
  }

  /** Reads the guest link, which others can change, and the songs until there are some. */
  async refresh() {
    await Promise.all([this.#songs.length > 0 || this.#listSongs(), this.#readLink()]);
  }

  /** @param {Room} room */
  render(room) {
    setVisible({
      "#play": room.playback !== "playing",
      "#pause": room.playback === "playing",
      "#stop": room.playback !== "stopped",
      "#song-choice": room.playback === "stopped",
      "#unmute-note": room.members.some((member) => member.isMuted && !member.isSelf),
    });
    const choice = getInput("#song-choice");
    if (!choice.disabled && choice.value !== (room.song?.id ?? ""))
      choice.value = room.song?.id ?? "";
  }

  /** A held arrow key changes the slider many times a second. */
  async #sendSeeks() {
    this.#isSendingSeek = true;
    while (this.#pendingSeekMs !== null) {
      const positionMs = this.#pendingSeekMs;
      this.#pendingSeekMs = null;
      await runAction(getElement("#progress"), () => this.#client.seek(positionMs));
      await new Promise((resolve) => setTimeout(resolve, SEEK_INTERVAL_MS));
    }
    this.#isSendingSeek = false;
  }

  async #listSongs() {
    /** @type {StoredSong[]} */
    const songs = [];
    for (let query = ""; ;) {
      const page = await callApi(this.#ticket, `member/songs${query}`).catch((error) => {
        if (error.code === "conflict") return { songs: [] }; // The cluster stores no songs.
        throw error;
      });
      songs.push(...page.songs);
      if (!page.next_page_token) break;
      query = `?page_token=${page.next_page_token}`;
      await new Promise((resolve) => setTimeout(resolve, PAGE_INTERVAL_MS));
    }
    this.#songs = songs.sort((left, right) => left.title.localeCompare(right.title));
    const emptyText = songs.length > 0 ? "Pick a song…" : "No songs are stored yet";
    const options = songs.map(({ id, title }) => createElement("option", { value: id }, title));
    options.unshift(createElement("option", { value: "" }, emptyText));
    patchChildren(getElement("#song-choice"), createElement("select", {}, ...options));
  }

  /** @param {string} id Empty for no song. */
  async #chooseSong(id) {
    const song = this.#songs.find((candidate) => candidate.id === id);
    if (!song) return callApi(this.#ticket, "member/commands", { kind: "set_song" });
    await this.#client.setSong({
      id,
      trackHash: song.track_hash,
      durationMs: FRAME_MS * song.frame_count,
    });
  }

  async #readLink() {
    /** @type {{ invitations: Invitation[] }} */
    const { invitations } = await callApi(this.#ticket, "member/invitations");
    this.#guestInvitations = invitations.filter(({ role }) => role === "singer");
    const token = this.#guestInvitations.at(-1)?.token;
    getInput("#invitation-link").value = token ? new URL(`#${token}`, location.href).href : "";
    setText("#copy-link", "Copy link");
    setText("#replace-link", token ? "Replace link" : "New link");
    setVisible({ "#invitation": true, "#copy-link": Boolean(token) });
  }

  async #replaceLink() {
    await this.#readLink();
    if (this.#guestInvitations.length > 0 && !(await showDialog("#link-replacement"))) return;
    for (const { invitation_id: id } of this.#guestInvitations)
      await callApi(this.#ticket, "member/commands", {
        kind: "revoke_invitation",
        invitation_id: id,
      });
    await callApi(this.#ticket, "member/invitations", {});
    await this.#readLink();
  }

  /** @param {Element} target */
  async #handleMemberClick(target) {
    const action = target.getAttribute("data-action");
    const userId = target.closest("li")?.dataset.userId;
    const member = this.#client.getStatus().room?.members.find((entry) => entry.userId === userId);
    if (!action || !member) return;
    const list = getElement("#members");
    if (action !== "Remove")
      return runAction(list, () => this.#client.setMemberMuted(member.userId, action === "Mute"));
    setText("#removal-name", member.name);
    setVisible({ "#removal-host-warning": member.role === "host" });
    const choice = await showDialog("#removal");
    if (choice) await runAction(list, () => this.#removeMember(member.userId, choice === "revoke"));
  }

  /**
   * @param {string} userId
   * @param {boolean} revokesInvitation
   */
  async #removeMember(userId, revokesInvitation) {
    const command = { kind: "remove", user_id: userId, revokes_invitation: revokesInvitation };
    await callApi(this.#ticket, "member/commands", command);
    await this.#readLink().catch(console.warn);
  }
}
