/** @import { Client, Status } from "../../browser/src/types.js" */
/** @import { Visit } from "./types.js" */

import { setAction, setText, setVisible } from "./elements.js";
import { clearError } from "./messages.js";
import { updateVisit } from "./visits.js";

const RETRY_DELAY_MS = 2000;

/** @param {Status} status */
function findSelf({ room }) {
  return room?.members.find((member) => member.isSelf);
}

/** @param {Status} status */
function isMuted(status) {
  return status.isMuted || Boolean(findSelf(status)?.isMuted);
}

/** @param {Status} status */
function describeMicrophone(status) {
  if (isMuted(status)) return "You are muted: nobody hears you, and you are not recorded.";
  if (status.microphoneError) return "Your microphone is off: you are not recorded.";
  return status.room?.playback === "playing"
    ? "Your microphone is on, and you are being recorded."
    : "Your microphone is on. You are recorded while a song plays.";
}

/**
 * A singer's own mute. It acts on the device and is stored in the visit, so only the singer ends it.
 * The room's mute only tells the others, and is set again if a host clears it.
 */
export class MuteControl {
  #client;
  #visit;
  #isUnmuting = false;
  #wasMutedInRoom = false;
  /** @type {Promise<unknown> | null} */
  #pendingAnnouncement = null;
  #retryTimeMs = 0;

  /**
   * @param {Client} client
   * @param {Visit} visit
   * @param {boolean} isSinger
   */
  constructor(client, visit, isSinger) {
    this.#client = client;
    this.#visit = visit;
    setVisible({ "#mute": isSinger, "#microphone-state": isSinger });
    setAction("#mute", () =>
      isMuted(client.getStatus()) ? this.#unmute() : this.#setSelfMuted(true),
    );
  }

  /** @param {Status} status */
  render(status) {
    const self = findSelf(status);
    if (self && status.isMuted && !self.isMuted) this.#announceMute(self.userId);
    if (this.#wasMutedInRoom && !self?.isMuted) clearError("permission_denied");
    this.#wasMutedInRoom = Boolean(self?.isMuted);
    setText("#mute", isMuted(status) ? "Unmute me" : "Mute me");
    setText("#microphone-state", describeMicrophone(status));
  }

  /** @param {boolean} isSelfMuted */
  #setSelfMuted(isSelfMuted) {
    this.#client.setMuted(isSelfMuted);
    updateVisit(this.#visit, (visit) => (visit.isSelfMuted = isSelfMuted));
  }

  /** @param {string} userId */
  #announceMute(userId) {
    if (this.#isUnmuting || this.#pendingAnnouncement || performance.now() < this.#retryTimeMs)
      return;
    this.#pendingAnnouncement = this.#client
      .setMemberMuted(userId, true)
      .catch(console.warn)
      .then(() => {
        this.#pendingAnnouncement = null;
        this.#retryTimeMs = performance.now() + RETRY_DELAY_MS;
      });
  }

  /** @param {string} userId */
  async #clearRoomMute(userId) {
    await this.#pendingAnnouncement;
    await this.#client.setMemberMuted(userId, false);
    this.#retryTimeMs = 0;
  }

  async #unmute() {
    const self = findSelf(this.#client.getStatus());
    if (!self?.isMuted) {
      // Only the device is muted, so the unmute does not wait for a coordinator.
      this.#setSelfMuted(false);
      // The status may not show a recent announcement yet.
      if (self && (this.#pendingAnnouncement || performance.now() < this.#retryTimeMs))
        this.#clearRoomMute(self.userId).catch(console.warn);
      return;
    }
    this.#isUnmuting = true;
    try {
      await this.#clearRoomMute(self.userId);
      this.#setSelfMuted(false);
    } finally {
      this.#isUnmuting = false;
    }
  }
}
