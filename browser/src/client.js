/** @import { AudioDevice } from "./audio_device.js" */
/** @import { Message } from "./internal.js" */
/** @import { Session } from "./session.js" */
/** @import { Client, ClientEvents, Room, Song, Timing } from "./types.js" */

import { SAMPLE_RATE_HZ } from "./audio_device.js";
import { checkNumber, checkText, CuckooError, decodeError } from "./errors.js";
import { decodeCommand, decodeRoom, FRAME_MS } from "./room_view.js";

const MAX_POSITION_MS = FRAME_MS * 2 ** 31;
const MAX_OFFSET_MS = 500;
const SILENCE_DB = -127;
/** One window is being recorded, and one more can have ended since the last status. */
const DISTURBED_WINDOW_COUNT = 2;

/** @implements {Client} */
export class BrowserClient {
  #session;
  #device;
  #shared;
  #events = new EventTarget();
  /** @type {Room | null} */
  #room = null;
  /** @type {Map<string, number>} */
  #seatIndicesByUserId = new Map();
  #userId = "";
  #hasSentJoin = false;
  /** @type {CuckooError | undefined} */
  #joinError;
  #isLeakDetected = false;
  #isDataSaverEnabled = false;
  #offsetMs = 0;
  /** Where the latency in use comes from, while it is not verified. @type {Timing["reason"]} */
  #latencySource = "not_calibrated";
  /** A measurement that ends with one of these windows can precede the last disturbance. */
  #disturbedWindowCount = 0;
  /** @type {string | null} */
  #microphoneError = null;
  #hasEnded = false;
  /** Of the last event. @type {Timing["reason"]} */
  #timingReason = "not_calibrated";
  /** @type {Promise<CuckooError | null>} */
  #end = new Promise((resolve) => this.on("ended", resolve));

  /**
   * @param {Session} session
   * @param {AudioDevice} device
   * @param {AudioNode} outputNode
   */
  constructor(session, device, outputNode) {
    this.#session = session;
    this.#device = device;
    this.#shared = session.runtime.shared;
    this.audioContext = device.context;
    this.outputNode = outputNode;
    session.onMessage = (message) => this.#handleMessage(message);
    device.onDisturbance = (reason) => this.#recordDisturbance(reason);
    device.microphone.onChange = () => {
      this.#recordDisturbance("device_changed");
      this.#updateMicrophone();
    };
    device.updateLatency(this.#shared, 0);
    this.#updateTiming();
  }

  /** @type {Client["on"]} */
  on(name, listener) {
    const handleEvent = (/** @type {Event} */ event) =>
      listener(/** @type {CustomEvent} */ (event).detail);
    this.#events.addEventListener(name, handleEvent);
    return () => this.#events.removeEventListener(name, handleEvent);
  }

  /** @param {string} ticket */
  async join(ticket) {
    if (!/^[!-~]+$/.test(checkText("ticket", ticket))) {
      throw new CuckooError("invalid_argument", "ticket has a space or a character outside ASCII");
    }
    if (this.#hasSentJoin) throw new CuckooError("conflict", "a client can join only once");
    this.#hasSentJoin = true;
    this.#session.postMessage({ type: "join", ticket });
    this.setDataSaver(this.#isDataSaverEnabled);
    /** @type {Promise<Room>} */
    const joined = new Promise((resolve) => this.on("joined", resolve));
    const outcome = await Promise.race([joined, this.#end]);
    if (outcome === null) throw new CuckooError("conflict", "the client ended before the join");
    if (outcome instanceof CuckooError) throw outcome;
    return outcome;
  }

  async leave() {
    if (this.#hasSentJoin) this.#session.postMessage({ type: "leave" });
    else this.#session.close(null);
    const error = await this.#end;
    if (error) throw error;
  }

  close() {
    const error = new CuckooError("unavailable", "the client was closed without leaving the room");
    return this.#session.close(this.#hasSentJoin ? error : null);
  }

  getStatus() {
    const { link } = this.#session.status;
    return {
      room: this.#room,
      link: this.#hasEnded ? { ...link, isConnected: false, transport: null } : link,
      spool: this.#session.getSpoolStatus(),
      timing: this.#getTiming(),
      leak: this.#getLeak(),
      isMuted: Atomics.load(this.#shared.isMuted, 0) !== 0,
      microphoneError: this.#microphoneError,
    };
  }

  getLevels() {
    /** @type {number[]} */
    const levels = this.#hasEnded ? [] : (this.#session.status.seatLevelsDb ?? []);
    return new Map(
      [...this.#seatIndicesByUserId].map(([userId, index]) => [
        userId,
        levels[index] ?? SILENCE_DB,
      ]),
    );
  }

  getBackingPositionMs() {
    const position = Atomics.load(this.#shared.backingPosition, 0);
    const { outputLatencyMs, isDeviceRunning } = this.#session.status.echo;
    if (position < 0 || !isDeviceRunning || this.#hasEnded) return null;
    return Math.max(0, (1000 * position) / SAMPLE_RATE_HZ - outputLatencyMs);
  }

  /** @param {AudioBuffer | null} track */
  setBacking(track) {
    return this.#device.setBacking(track);
  }

  /** @param {boolean} isMuted */
  setMuted(isMuted) {
    if (isMuted) Atomics.store(this.#shared.wasMuted, 0, 1);
    Atomics.store(this.#shared.isMuted, 0, isMuted ? 1 : 0);
  }

  /** @param {boolean} isEnabled */
  setDataSaver(isEnabled) {
    this.#isDataSaverEnabled = Boolean(isEnabled);
    this.#session.postMessage({ type: "setDataSaver", isEnabled: this.#isDataSaverEnabled });
  }

  async calibrate() {
    if (this.audioContext.state !== "running") {
      throw new CuckooError("conflict", `audioContext is ${this.audioContext.state}`);
    }
    await this.#session.sendRequest({ type: "calibrate" });
    this.#latencySource = "not_measured";
    return this.#getTiming();
  }

  /** @param {number} offsetMs */
  setTimingOffset(offsetMs) {
    this.#offsetMs = checkNumber("offsetMs", offsetMs, -MAX_OFFSET_MS, MAX_OFFSET_MS);
    this.#session.postMessage({ type: "setTimingOffset", offsetMs });
    this.#updateTiming();
  }

  play() {
    return this.#sendCommand({ kind: "play" });
  }

  pause() {
    return this.#sendCommand({ kind: "pause" });
  }

  /** @param {number} positionMs */
  async seek(positionMs) {
    checkNumber("positionMs", positionMs, 0, MAX_POSITION_MS);
    return this.#sendCommand({ kind: "seek", frame_index: Math.floor(positionMs / FRAME_MS) });
  }

  stop() {
    return this.#sendCommand({ kind: "stop" });
  }

  /** @param {Pick<Song, "id"> & Partial<Song>} song */
  async setSong(song) {
    const { id, trackHash, durationMs = 0 } = song ?? {};
    const fields = {
      id: checkText("id", id),
      track_hash: trackHash ? checkText("trackHash", trackHash) : "",
      frame_count: Math.ceil(checkNumber("durationMs", durationMs, 0, MAX_POSITION_MS) / FRAME_MS),
    };
    return this.#sendCommand({ kind: "set_song", song: fields });
  }

  /** @param {boolean} isReady */
  setReady(isReady) {
    return this.#sendCommand({ kind: "set_ready", flag: Boolean(isReady) });
  }

  /** @type {Client["setMemberMuted"]} */
  setMemberMuted(userId, isMuted) {
    return this.#sendMemberCommand(userId, { kind: "set_muted", flag: Boolean(isMuted) });
  }

  /** @type {Client["setMemberGain"]} */
  async setMemberGain(userId, gainDb) {
    checkNumber("gainDb", gainDb, -40, 12);
    return this.#sendMemberCommand(userId, { kind: "set_gain", gain_db: gainDb });
  }

  /** @param {string} userId */
  removeMember(userId) {
    return this.#sendMemberCommand(userId, { kind: "remove" });
  }

  /**
   * @param {string} userId
   * @param {Message} command
   */
  async #sendMemberCommand(userId, command) {
    return this.#sendCommand({ ...command, user_id: checkText("userId", userId) });
  }

  /** @param {Message} command */
  async #sendCommand(command) {
    if (!this.#room) throw new CuckooError("conflict", "the client has not joined a room");
    await this.#session.sendRequest({ type: "command", command });
  }

  /** @param {Message} message */
  #handleMessage(message) {
    if (message.type === "status") {
      this.#updateMicrophone();
      this.#device.updateLatency(this.#shared, message.callbackDelayMs);
      this.#updateTiming();
      this.#updateLeak();
      this.#emitEvent("status", this.getStatus());
    } else if (message.type === "joined") {
      this.#handleJoin(message);
    } else if (message.type === "roomEvent" && this.#room) {
      const command = decodeCommand(message.event, this.#setRoom(message.state));
      if (command) this.#emitEvent("command", command);
    } else if (message.type === "lateCommand") {
      this.#emitEvent("lateCommand", {
        sequence: message.sequence,
        latenessMs: message.latenessMs,
      });
    } else if (message.type === "spoolError") {
      this.#emitEvent("spoolError", decodeError(message.error));
    } else if (message.type === "deviceError") {
      this.#recordDisturbance("underrun");
      this.#emitEvent("deviceError", decodeError(message.error));
    } else if (message.type === "ended") {
      this.#hasEnded = true;
      this.#device.close();
      this.#emitEvent("ended", this.#joinError ?? message.error);
    }
  }

  /** @param {Message} message */
  #handleJoin({ state, userId }) {
    const [primary] = state.placement.mixers;
    if (!this.#room && !primary.browser_port) {
      const text = `the room's mixer ${primary.node_id} accepts no browsers: set its browser_port`;
      this.#joinError = new CuckooError("unsupported", text);
      return this.#session.postMessage({ type: "leave" });
    }
    this.#userId = userId;
    this.#emitEvent("joined", this.#setRoom(state));
  }

  /** @param {Message} state */
  #setRoom(state) {
    this.#seatIndicesByUserId = new Map(
      state.members.map((/** @type {Message} */ member) => [member.user_id, member.seat_index]),
    );
    this.#room = decodeRoom(state, this.#userId);
    return this.#room;
  }

  /** @param {"underrun" | "device_changed"} reason */
  #recordDisturbance(reason) {
    if (this.#latencySource !== "not_calibrated") this.#latencySource = reason;
    this.#disturbedWindowCount = this.#session.status.echo.windowCount + DISTURBED_WINDOW_COUNT;
  }

  /** Also called for each status, because an app's track.stop() raises no event. */
  #updateMicrophone() {
    const error = this.#device.microphone.getFailure();
    Atomics.store(this.#shared.hasMicrophone, 0, error ? 0 : 1);
    if (error === this.#microphoneError) return;
    this.#microphoneError = error;
    if (error) this.#emitEvent("deviceError", new CuckooError("unavailable", error));
  }

  /** @returns {Timing} */
  #getTiming() {
    const { echo } = this.#session.status;
    const { inputLatencyMs, outputLatencyMs, unverifiedFromMs } = echo;
    const isVerified = echo.isVerified && !this.#hasEnded;
    const offsetMs = this.#offsetMs;
    const reason = isVerified ? null : offsetMs === 0 ? this.#latencySource : "set_by_app";
    const roundTripMs = inputLatencyMs + outputLatencyMs;
    return { isVerified, reason, roundTripMs, offsetMs, unverifiedFromMs };
  }

  #updateTiming() {
    const { isMeasuring, windowCount } = this.#session.status.echo;
    if (isMeasuring && windowCount > this.#disturbedWindowCount)
      this.#latencySource = "not_measured";
    else if (isMeasuring && this.#latencySource === "not_calibrated")
      this.#latencySource = "underrun";
    const timing = this.#getTiming();
    if (timing.reason === this.#timingReason) return;
    this.#timingReason = timing.reason;
    this.#emitEvent("timing", timing);
  }

  #getLeak() {
    const { leakGainDb, voiceGainDb } = this.#session.status.echo;
    return { isDetected: leakGainDb !== null, gainDb: leakGainDb, voiceGainDb };
  }

  #updateLeak() {
    const leak = this.#getLeak();
    if (leak.isDetected === this.#isLeakDetected) return;
    this.#isLeakDetected = leak.isDetected;
    this.#emitEvent("leak", leak);
  }

  /**
   * @template {keyof ClientEvents} Name
   * @param {Name} name
   * @param {ClientEvents[Name]} detail
   */
  #emitEvent(name, detail) {
    this.#events.dispatchEvent(new CustomEvent(name, { detail }));
  }
}
