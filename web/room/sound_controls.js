/** @import { Client, Status } from "../../browser/src/types.js" */

import { getInput, setAction, setText, setVisible } from "./elements.js";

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

/** The member's own mute and timing. */
export class SoundControls {
  #client;

  /**
   * @param {Client} client
   * @param {boolean} isSinger
   */
  constructor(client, isSinger) {
    this.#client = client;
    this.isSinger = isSinger;
    setVisible({ "#mute": isSinger, "#timing": isSinger });
    setAction("#mute", () => this.#toggleMute());
    setAction("#calibrate", () => this.#calibrate());
    setAction("#resume-audio", () => client.audioContext.resume());
    setAction("#allow-microphone", requestMicrophonePermission);
    const slider = getInput("#offset");
    slider.oninput = () => client.setTimingOffset(slider.valueAsNumber);
    if (slider.valueAsNumber !== 0) client.setTimingOffset(slider.valueAsNumber);
  }

  /** @param {Status} status */
  render(status) {
    const warning = this.isSinger ? findSoundWarning(status) : "";
    setText("#sound-warning", warning);
    setText("#mute", this.#isMuted() ? "Unmute me" : "Mute me");
    setText("#timing-state", `· ${describeTiming(status)}`);
    setText("#offset-value", `${status.timing.offsetMs} ms`);
    setVisible({
      "#sound-warning": warning !== "",
      "#resume-audio": this.#client.audioContext.state !== "running",
      "#allow-microphone": status.microphoneError !== null,
    });
  }

  #getSelf() {
    return this.#client.getStatus().room?.members.find((member) => member.isSelf);
  }

  #isMuted() {
    return this.#client.getStatus().isMuted || Boolean(this.#getSelf()?.isMuted);
  }

  /** The local mute works without a connection, and the room's tells the others. */
  async #toggleMute() {
    const shouldMute = !this.#isMuted();
    const self = this.#getSelf();
    if (shouldMute) this.#client.setMuted(true);
    if (self && self.isMuted !== shouldMute)
      await this.#client.setMemberMuted(self.userId, shouldMute);
    this.#client.setMuted(shouldMute);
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
