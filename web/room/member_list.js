/** @import { Client, Member, Room } from "../../browser/src/types.js" */
/** @import { MemberLink } from "./types.js" */

import { createElement, getElement, patchChildren } from "../console/dom.js";
import { callApi } from "./api.js";

const SINGING_LEVEL_DB = -45;
/** Bridges the pauses between words. */
const SINGING_HOLD_MS = 1000;
const MAX_GOOD_CONCEALED_SHARE = 0.03;
const MAX_GOOD_ROUND_TRIP_MS = 200;

/** @typedef {{ text: string, className: string }} Health */
/** @type {Health} */
const OFFLINE = { text: "offline", className: "bad" };

/**
 * @param {MemberLink} member
 * @param {MemberLink | undefined} previous The member's previous report.
 * @returns {Health}
 */
function judgeLink({ is_connected: isConnected, link }, previous) {
  if (!link || (!isConnected && !previous)) return { text: "connecting", className: "muted" };
  if (!isConnected) return OFFLINE;
  const concealedCount = link.concealed_frames - (previous?.link ?? link).concealed_frames;
  const mixedCount = link.mixed_frames - (previous?.link ?? link).mixed_frames;
  const isWeak =
    link.round_trip_us / 1000 > MAX_GOOD_ROUND_TRIP_MS ||
    (mixedCount >= 0 && concealedCount > MAX_GOOD_CONCEALED_SHARE * (concealedCount + mixedCount));
  return isWeak
    ? { text: "weak link", className: "warning" }
    : { text: "good link", className: "good" };
}

/** Who is in the room, with each member's state, level and link. */
export class MemberList {
  /** @type {Map<string, { report: MemberLink, health: Health }>} */
  #linksByUserId = new Map();
  /** @type {Map<string, number>} */
  #voiceTimesByUserId = new Map();

  /** @param {string} ticket */
  async refreshLinks(ticket) {
    if (document.hidden) return;
    const previousLinks = this.#linksByUserId;
    /** @type {{ members: MemberLink[] }} */
    const { members } = await callApi(ticket, "member/room").catch(() => ({ members: [] }));
    this.#linksByUserId = new Map(
      members.map((report) => [
        report.user_id,
        { report, health: judgeLink(report, previousLinks.get(report.user_id)?.report) },
      ]),
    );
  }

  /**
   * @param {Client} client
   * @param {Room} room
   */
  render(client, room) {
    const levels = client.getLevels();
    const { isConnected } = client.getStatus().link;
    const isHost = room.members.some((member) => member.isSelf && member.role === "host");
    const rows = room.members.map((member) => {
      const levelDb = levels.get(member.userId) ?? -127;
      if (levelDb > SINGING_LEVEL_DB)
        this.#voiceTimesByUserId.set(member.userId, performance.now());
      const health =
        member.isSelf && !isConnected ? OFFLINE : this.#linksByUserId.get(member.userId)?.health;
      const hasSharedName = room.members.some(
        (other) => other !== member && other.name === member.name,
      );
      const labels = [
        member.isSelf && "you",
        member.role !== "singer" && member.role,
        hasSharedName && `id …${member.userId.slice(-4)}`,
      ].filter(Boolean);
      const description = createElement(
        "div",
        {},
        createElement("bdi", {}, member.name),
        createElement(
          "span",
          { class: "muted small" },
          labels.length > 0 ? ` (${labels.join(", ")})` : "",
        ),
        createElement(
          "p",
          { class: "muted small" },
          this.#describeActivity(member, room),
          ...(health
            ? [" · ", createElement("span", { class: health.className }, health.text)]
            : []),
        ),
        createElement("meter", {
          min: -60,
          max: 0,
          value: Math.round(levelDb),
          "aria-hidden": "true",
        }),
      );
      const actions =
        isHost && !member.isSelf ? [member.isMuted ? "Unmute" : "Mute", "Remove"] : [];
      const buttons = actions.map((action) =>
        createElement("button", { "data-action": action }, action),
      );
      return createElement("li", { "data-user-id": member.userId }, description, ...buttons);
    });
    patchChildren(getElement("#members"), createElement("ul", {}, ...rows));
  }

  /**
   * @param {Member} member
   * @param {Room} room
   */
  #describeActivity(member, room) {
    if (member.isMuted) return "Muted";
    const silenceMs =
      performance.now() - (this.#voiceTimesByUserId.get(member.userId) ?? -Infinity);
    if (room.song && !member.isReady) return "Loading the music";
    if (room.playback === "playing") return silenceMs < SINGING_HOLD_MS ? "Singing" : "Listening";
    return room.song ? "Ready" : "Here";
  }
}
