/** @import { Client, Status } from "../../browser/src/types.js" */
/** @import { Visit } from "./types.js" */

import { getInput, setAction, setText, setVisible } from "./elements.js";
import { updateVisit } from "./visits.js";

/** @param {Status} status */
function describeTiming({ timing }) {
  if (timing.isVerified) return "verified";
  if (timing.reason === "not_measured") return "measured earlier";
  return timing.reason === "set_by_app" ? "set by ear" : "unverified";
}

/** @param {Status} status */
function findSoundWarning({ timing, leak, spool, microphoneError }) {
  if (microphoneError)
    return "Your microphone has stopped, so nobody hears you and nothing is recorded. Check that it is connected, allowed for this site, and not used by a call.";
  if (leak.isDetected)
    return "Your microphone hears your speaker, so the others hear an echo. Please put on headphones.";
  if (timing.reason === "underrun" || timing.reason === "device_changed")
    return "Your sound was interrupted, so your voice may be off the beat. See Timing below.";
  return spool.storageError ? "Keep this tab open until the recording is saved." : "";
}

/** The client reopens the microphone by itself once the page has the permission. */
async function requestMicrophonePermission() {
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true });
  for (const track of stream.getTracks()) track.stop();
}

/** The member's own sound and timing. */
export class SoundControls {
  #client;

  /**
   * @param {Client} client
   * @param {Visit} visit
   * @param {boolean} isSinger
   */
  constructor(client, visit, isSinger) {
    this.#client = client;
    this.isSinger = isSinger;
    setVisible({ "#timing": isSinger });
    setAction("#calibrate", () => this.#calibrate());
    setAction("#resume-audio", () => client.audioContext.resume());
    setAction("#allow-microphone", requestMicrophonePermission);
    const slider = getInput("#offset");
    slider.valueAsNumber = visit.timingOffsetMs ?? 0;
    slider.oninput = () => {
      client.setTimingOffset(slider.valueAsNumber);
      updateVisit(visit, (stored) => (stored.timingOffsetMs = slider.valueAsNumber));
    };
  }

  /** @param {Status} status */
  render(status) {
    const warning = this.isSinger ? findSoundWarning(status) : "";
    setText("#sound-warning", warning);
    setText("#timing-state", `· ${describeTiming(status)}`);
    setText("#offset-value", `${status.timing.offsetMs} ms`);
    setVisible({
      "#sound-warning": warning !== "",
      "#resume-audio": this.#client.audioContext.state !== "running",
      "#allow-microphone": status.microphoneError !== null,
    });
  }

  async #calibrate() {
    setText("#calibration-result", "Measuring…");
    const result = await this.#client.calibrate().then(
      ({ roundTripMs }) => `Measured: ${Math.round(roundTripMs)} ms.`,
      ({ code }) =>
        code === "not_found"
          ? "The microphone did not hear the noise. Turn the volume up, and hold the headphone closer."
          : "That did not work. Try again in a quiet moment between songs.",
    );
    setText("#calibration-result", result);
  }
}
