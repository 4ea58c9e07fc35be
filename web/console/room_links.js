import { callApi } from "./api.js";
import { renderBadge } from "./components.js";
import { createElement } from "./dom.js";
import { RoomHistory } from "./link_history.js";

const POLL_INTERVAL_MS = 2000;
/** A browser has six connections to a host, and the list itself needs one. */
const CONCURRENT_REQUEST_COUNT = 4;
/** An older report says nothing about the link now. */
const MAX_REPORT_AGE_MS = 10_000;

/** Polls the links of the rooms on one page of the list, which does not have them. */
export class RoomLinks {
  /** @type {Map<string, {history: RoomHistory, room?: Room | null, timeMs: number}>} */
  #entries = new Map();
  #nextPollMs = 0;

  /**
   * Does nothing while a poll is running or recent.
   * @param {Room[]} rooms
   */
  async pollRooms(rooms) {
    if (performance.now() < this.#nextPollMs) return;
    this.#nextPollMs = Infinity;
    const occupiedRooms = rooms.filter((room) => room.is_reachable && room.members.length > 0);
    this.#entries = new Map(
      occupiedRooms.map(({ room_id: id }) => [
        id,
        this.#entries.get(id) ?? { history: new RoomHistory(), timeMs: performance.now() },
      ]),
    );
    const pendingEntries = this.#entries.entries();
    const pollPendingRooms = async () => {
      for (const [roomId, entry] of pendingEntries) {
        entry.room = await callApi(`/v1/rooms/${roomId}`).catch(() => null);
        entry.timeMs = performance.now();
        if (entry.room) entry.history.addRoom(entry.room);
      }
    };
    await Promise.all(Array.from({ length: CONCURRENT_REQUEST_COUNT }, pollPendingRooms));
    this.#nextPollMs = performance.now() + POLL_INTERVAL_MS;
  }

  /**
   * Names the member with the worst link, and counts the other links that are not good.
   * @param {Room} listedRoom
   */
  renderSummary(listedRoom) {
    if (!listedRoom.is_reachable || listedRoom.members.length === 0) return "";
    const { history, room, timeMs = Infinity } = this.#entries.get(listedRoom.room_id) ?? {};
    if (
      room === null ||
      room?.is_reachable === false ||
      performance.now() - timeMs > MAX_REPORT_AGE_MS
    )
      return renderBadge("unknown", "muted");
    if (!history || !room || room.is_closed) return renderBadge("measuring", "muted");
    const diagnoses = room.members.map((member) => {
      const [symptom, severity] = history.diagnoseMember(member);
      return { name: member.name, symptom, severity, impairment: history.getImpairment(member) };
    });
    diagnoses.sort((left, right) => right.impairment - left.impairment);
    /** @param {Severity} expected */
    const selectDiagnoses = (expected) => diagnoses.filter(({ severity }) => severity === expected);
    const [worst, ...others] = [...selectDiagnoses("bad"), ...selectDiagnoses("warning")];
    if (!worst) {
      const isMeasured = selectDiagnoses("muted").length === 0;
      return isMeasured ? renderBadge("good", "good") : renderBadge("measuring", "muted");
    }
    return createElement(
      "span",
      {},
      renderBadge(worst.symptom, worst.severity),
      " ",
      createElement("bdi", { class: "clipped inline" }, worst.name),
      others.length > 0 ? ` and ${others.length} more` : "",
    );
  }
}
