// The public interface of the package. docs/browser.md in the project's repository is the guide.

export type ErrorCode =
  | "invalid_argument"
  /** The ticket is forged or expired. */
  | "unauthenticated"
  /** The ticket is revoked, the role does not allow the command, or the microphone was denied. */
  | "permission_denied"
  | "not_found"
  /** The call does not apply to the current state. */
  | "conflict"
  | "rate_limited"
  | "no_capacity"
  /** The call had no effect, and can be retried. */
  | "unavailable"
  /** The command may still take effect, or frames may be lost. */
  | "unknown_outcome"
  | "data_loss"
  | "internal"
  /** The browser, the page or the cluster lacks a feature that the message names. */
  | "unsupported";

/** Every promise of this package rejects with one. */
export class CuckooError extends Error {
  constructor(code: ErrorCode, message: string);
  readonly code: ErrorCode;
}

export interface SpoolOptions {
  /** URLs of one cluster's coordinators, such as "https://app.example.com/karaoke". */
  coordinators: string[];
  /** A site that uses several clusters needs a name for each. Default: "default". */
  spoolName?: string;
}

export interface ClientOptions extends SpoolOptions {
  /**
   * Default: the default microphone without echo cancellation, noise suppression and gain control.
   * `false` sends silence, and suits a listener. An AudioNode brings its own AudioContext. The client
   * reopens only the default microphone after its track has ended.
   */
  microphone?: MediaStream | AudioNode | false;
  /** At 44,100 or 48,000 Hz. Default: a new one, which the client also closes. */
  audioContext?: AudioContext;
}

export interface Member {
  userId: string;
  name: string;
  role: "listener" | "singer" | "host";
  isSelf: boolean;
  /** By the room, not by `Client.setMuted`. */
  isMuted: boolean;
  isReady: boolean;
  gainDb: number;
}

export interface Song {
  id: string;
  trackHash: string;
  /** The take ends here, rounded up to 20 ms. 0: it ends only by `stop`. */
  durationMs: number;
}

/** The room once its announced commands have taken effect. */
export interface Room {
  roomId: string;
  sequence: number;
  playback: "stopped" | "playing" | "paused";
  takeId: string | null;
  /** Where the next `play` starts. */
  resumePositionMs: number;
  song: Song | null;
  members: Member[];
}

/** Whether the voice is known to be on the beat. */
export interface Timing {
  /**
   * The microphone hears the output, and in the last 0.8 s its delay was within 5 ms of
   * `roundTripMs`. It is false with headphones, and in silence.
   */
  isVerified: boolean;
  /**
   * Why it is not. "not_calibrated": the latency is the browser's estimate. "not_measured": it is an
   * earlier measurement. "underrun", "device_changed": the same, but the voice has probably moved
   * since. "set_by_app": `offsetMs` is not 0.
   */
  reason: "not_calibrated" | "not_measured" | "underrun" | "device_changed" | "set_by_app" | null;
  /** The sum of the input and output latency that is in use, with `offsetMs`. */
  roundTripMs: number;
  /** By `Client.setTimingOffset`. */
  offsetMs: number;
  /** The song position since which the voice is unverified. Null if verified, or outside a take. */
  unverifiedFromMs: number | null;
}

/** The backing track and the other voices in this member's microphone, and so in its stem. */
export interface Leak {
  /** `gainDb` is at least -30. Ask the singer to wear headphones. */
  isDetected: boolean;
  /** From the output to the microphone, at the frequency where it is largest. Null if not detected. */
  gainDb: number | null;
  /** At most 0. The client plays the other voices at this gain, so that the room does not howl. */
  voiceGainDb: number;
}

export interface LinkStatus {
  /** The mixer answered within the last second. */
  isConnected: boolean;
  /** To the room's primary mixer. */
  transport: "webtransport" | "websocket" | null;
  roundTripMs: number;
  /** The time allowed for the uplink. */
  leadMs: number;
  /** The room's deadline plus the time allowed for the downlink. */
  playoutDelayMs: number;
  driftPpm: number;
  concealedFrameCount: number;
}

/** Counts this client's 20 ms frames, and those that earlier pages left in the spool. */
export interface SpoolStatus {
  savedFrameCount: number;
  unsavedFrameCount: number;
  /** Refused by the servers, or lost from the spool. */
  abandonedFrameCount: number;
  pendingTakeCount: number;
  /** Set while unsaved frames are only in memory, so that closing the tab loses them. */
  storageError: string | null;
  /** Set if files of an earlier page could not be read. They stay for a later attempt. */
  recoveryError: string | null;
  /** The failure of the last upload, which will be retried. */
  uploadError: string | null;
}

export interface Status {
  /** Null until the join. */
  room: Room | null;
  link: LinkStatus;
  spool: SpoolStatus;
  timing: Timing;
  leak: Leak;
  /** By `Client.setMuted`. */
  isMuted: boolean;
  /** Set while the microphone's track has ended or is muted by the system. Nothing is captured. */
  microphoneError: string | null;
}

/** A command that the room has applied. Every member receives these in the same order. */
export interface RoomCommand {
  sequence: number;
  kind:
    | "play"
    | "pause"
    | "seek"
    | "stop"
    | "join"
    | "leave"
    | "remove"
    | "close"
    | "set_song"
    | "set_ready"
    | "set_muted"
    | "set_gain";
  /** The member whom the command concerns. */
  userId: string | null;
  /**
   * The room has lost its clock, so this mute, unmute, removal or leave does not apply to what
   * `userId` may still be singing offline.
   */
  isCapturePositionUnknown: boolean;
  /** The room after the command. Play, pause, seek and stop take effect up to 1 s later. */
  room: Room;
}

export interface ClientEvents {
  /** The room's state was replaced: at the join, and after events were missed. */
  joined: Room;
  command: RoomCommand;
  /** Follows a play, pause, seek, stop or close that took effect before this member heard of it. */
  lateCommand: { sequence: number; latenessMs: number };
  /** About 20 times a second. */
  status: Status;
  /** `isVerified` or `reason` has changed. */
  timing: Timing;
  /** `isDetected` has changed. */
  leak: Leak;
  /**
   * "unavailable": `microphoneError` was set. "data_loss": a take lacks frames that the client
   * dropped, or at least 1 s of the voice, and so stays incomplete. "invalid_argument": the device's
   * real sample rate cannot be followed. After the last two, `ended` has such an error too.
   */
  deviceError: CuckooError;
  /** The spool cannot write the current take, so closing the tab would lose its unsaved frames. */
  spoolError: CuckooError;
  /**
   * The last event. Null only if the member left or the room closed, with every frame saved, or if
   * the client never joined. A loss that it does not report is reported by the next `uploadSpool`.
   */
  ended: CuckooError | null;
}

/** One member of one room. After `ended` it has released the microphone, and cannot join again. */
export interface Client {
  readonly audioContext: AudioContext;
  /** Plays the backing track and the other voices. It is connected to the context's destination. */
  readonly outputNode: AudioNode;

  /** Returns a function that removes the listener. */
  on<Name extends keyof ClientEvents>(
    name: Name,
    listener: (value: ClientEvents[Name]) => void,
  ): () => void;

  /** `ticket` comes from the app's backend, and names the room, the user and the role. */
  join(ticket: string): Promise<Room>;
  /** Stops capturing, waits until every frame is saved, and frees the seat. Rejects like `ended`. */
  leave(): Promise<void>;
  /**
   * Ends at once, as closing the tab does. Unsaved frames stay in the spool. If the disk needs over
   * 3 s for them, it resolves then, and the writing goes on for as long as the page is open.
   */
  close(): Promise<void>;

  /** At most 50 ms old. */
  getStatus(): Status;
  /**
   * By user id, the approximate level of each member's microphone as the mixer receives it, before
   * the member's gain: from -127 (silent, muted or absent) to 0 dBFS.
   */
  getLevels(): Map<string, number>;
  /** The point of the backing track that is audible now, or null while none is. */
  getBackingPositionMs(): number | null;

  /** Mono or stereo, at any sample rate. The client keeps a copy. */
  setBacking(track: AudioBuffer | null): Promise<void>;
  /** A muted microphone sends and saves nothing. Other members are not told. */
  setMuted(isMuted: boolean): void;
  /** For metered links: sends and receives each frame once. */
  setDataSaver(isEnabled: boolean): void;

  /**
   * Plays soft noise for 1 to 3 s, until the latency and the leak are measured. They hold for this
   * page load only. Rejects with "not_found" if the microphone does not hear the output, as with
   * headphones, and with "conflict" during a song. The client measures from a song by itself.
   */
  calibrate(): Promise<Timing>;
  /** Corrects the latency by ear, by -500 to 500 ms. More moves the voice earlier. */
  setTimingOffset(offsetMs: number): void;

  // Each of these resolves when the room has applied the command.
  play(): Promise<void>;
  pause(): Promise<void>;
  /** `positionMs` is rounded down to 20 ms. */
  seek(positionMs: number): Promise<void>;
  stop(): Promise<void>;
  /** Only while the room is stopped. */
  setSong(song: Pick<Song, "id"> & Partial<Song>): Promise<void>;
  /** Tells the room whether this member has the song's track. */
  setReady(isReady: boolean): Promise<void>;
  /** Naming another member requires a host. */
  setMemberMuted(userId: string, isMuted: boolean): Promise<void>;
  /** Naming another member requires a host. `gainDb` is from -40 to 12. */
  setMemberGain(userId: string, gainDb: number): Promise<void>;
  /** Requires a host. Frees the user's seat and revokes the user's tickets. */
  removeMember(userId: string): Promise<void>;
}

/**
 * Opens the microphone and the audio output, and starts uploading what earlier pages left in the
 * spool. Call it from a click's handler. The page must be cross-origin isolated.
 */
export function createClient(options: ClientOptions): Promise<Client>;

/**
 * Uploads what closed pages left in the spool, without a microphone or a ticket. Call it at each
 * visit: uploads are accepted for 7 days. Rejects with "data_loss" if it gave up a frame, with
 * "unknown_outcome" if a crashed page may have captured more than the spool held, and with
 * "unavailable" if a later call has to continue. `timeoutMs` is 30,000 by default.
 */
export function uploadSpool(options: SpoolOptions & { timeoutMs?: number }): Promise<SpoolStatus>;
