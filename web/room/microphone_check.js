import { getInput, setText } from "./elements.js";

const AUDIBLE_LEVEL_DB = -45;

/** Shows the microphone's level. Returns a function that releases the microphone. */
export async function startMicrophoneCheck() {
  const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  const stream = await navigator.mediaDevices.getUserMedia({ audio });
  const context = new AudioContext();
  const analyser = new AnalyserNode(context, { fftSize: 4096 });
  context.createMediaStreamSource(stream).connect(analyser);
  const samples = new Float32Array(analyser.fftSize);
  setText("#microphone-result", "Sing a note, and watch the bar.");
  const timer = setInterval(() => {
    analyser.getFloatTimeDomainData(samples);
    const levelDb = 20 * Math.log10(Math.max(1e-3, ...samples.map(Math.abs)));
    getInput("#microphone-level").value = String(levelDb);
    if (levelDb > AUDIBLE_LEVEL_DB) setText("#microphone-result", "Your microphone works.");
  }, 50);
  return () => {
    clearInterval(timer);
    for (const track of stream.getTracks()) track.stop();
    context.close().catch(() => {});
  };
}
