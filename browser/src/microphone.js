/** @import { ClientOptions } from "./types.js" */

import { CuckooError } from "./errors.js";

const REOPEN_INTERVAL_MS = 1000;

async function openDefaultStream() {
  // These would change the latency, and treat a held note as noise.
  const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  return navigator.mediaDevices.getUserMedia({ audio }).catch((error) => {
    /** @type {Record<string, import("./types.js").ErrorCode>} */
    const codes = { NotAllowedError: "permission_denied", NotFoundError: "not_found" };
    throw new CuckooError(codes[error.name] ?? "unavailable", `no microphone: ${error.message}`);
  });
}

/** True if the browser cannot tell, so that getUserMedia() decides. */
async function isPermissionGranted() {
  try {
    return (await navigator.permissions.query({ name: "microphone" })).state === "granted";
  } catch {
    return true;
  }
}

/** The client's input. The default microphone is reopened when its track has ended. */
export class Microphone {
  /** Called when the track is replaced, ends, or is muted or unmuted by the system. */
  onChange = () => {};
  /** @type {MediaStreamTrack & { stats?: { totalFrames: number, deliveredFrames: number } } | undefined} */
  track;
  #context;
  /** @type {MediaStream | undefined} */
  #ownStream;
  /** @type {AudioNode | undefined} */
  #source;
  /** @type {AudioNode | undefined} */
  #destination;
  #listeners = new AbortController();

  /** @param {AudioContext} context */
  constructor(context) {
    this.#context = context;
  }

  /** @param {ClientOptions["microphone"]} input */
  async open(input) {
    if (input === undefined) input = this.#ownStream = await openDefaultStream();
    if (input instanceof AudioNode) {
      this.#source = input;
    } else if (input instanceof MediaStream && input.getAudioTracks().length > 0) {
      this.#useStream(input);
    } else if (input !== false) {
      throw new CuckooError("invalid_argument", "microphone has no audio track or AudioNode");
    }
  }

  /** @param {AudioNode} destination */
  connect(destination) {
    this.#destination = destination;
    this.#source?.connect(destination);
  }

  /** Returns why the input is not the microphone's sound, or null if it is. */
  getFailure() {
    if (this.track?.readyState === "ended") return "the microphone's track has ended";
    return this.track?.muted ? "the system has muted the microphone's track" : null;
  }

  close() {
    this.#listeners.abort();
    this.#releaseInput();
  }

  /** @param {MediaStream} stream */
  #useStream(stream) {
    const { signal } = this.#listeners;
    [this.track] = stream.getAudioTracks();
    this.#source = this.#context.createMediaStreamSource(stream);
    for (const name of ["mute", "unmute", "ended"]) {
      this.track.addEventListener(name, () => this.onChange(), { signal });
    }
    if (this.#ownStream) this.track.addEventListener("ended", () => this.#reopen(), { signal });
  }

  #releaseInput() {
    for (const track of this.#ownStream?.getTracks() ?? []) track.stop();
    try {
      if (this.#destination) this.#source?.disconnect(this.#destination);
    } catch {
      // The app has disconnected its own node.
    }
  }

  /** Waits for the permission, because each request without it would prompt the user. */
  async #reopen() {
    const { signal } = this.#listeners;
    while (!signal.aborted) {
      const stream = (await isPermissionGranted()) && (await openDefaultStream().catch(() => null));
      if (!stream) {
        await new Promise((resolve) => setTimeout(resolve, REOPEN_INTERVAL_MS));
        continue;
      }
      this.#releaseInput();
      this.#ownStream = stream;
      if (signal.aborted) return this.#releaseInput();
      this.#useStream(stream);
      if (this.#destination) this.connect(this.#destination);
      return this.onChange();
    }
  }
}
