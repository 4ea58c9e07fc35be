import { AudioDevice, SAMPLE_RATE_HZ } from "./audio_device.js";
import { BrowserClient } from "./client.js";
import { checkNumber, CuckooError } from "./errors.js";
import { checkSessionOptions, Session } from "./session.js";

export { CuckooError };

/** How long a new client waits for a closed one whose disk is still writing. */
const CLOSING_RUN_TIMEOUT_MS = 3000;

/** @type {typeof import("./types.js").createClient} */
export async function createClient(options) {
  const sessionOptions = checkSessionOptions(options);
  const device = new AudioDevice(options);
  const pendingSession = Session.start(
    { ...sessionOptions, closingRunTimeoutMs: CLOSING_RUN_TIMEOUT_MS },
    device.context.sampleRate,
  );
  const pendingInput = device.microphone.open(options.microphone);
  try {
    const [session] = await Promise.all([pendingSession, pendingInput]);
    return new BrowserClient(session, device, await device.connectSession(session));
  } catch (error) {
    pendingSession.then((session) => session.close(null)).catch(() => {});
    pendingInput.catch(() => {}).then(() => device.close());
    throw error instanceof CuckooError ? error : new CuckooError("unsupported", String(error));
  }
}

/** @type {typeof import("./types.js").uploadSpool} */
export async function uploadSpool(options) {
  const sessionOptions = checkSessionOptions(options);
  const { timeoutMs = 30_000 } = options;
  const deadline = performance.now() + checkNumber("timeoutMs", timeoutMs, 0, Infinity);
  const session = await Session.start(
    { ...sessionOptions, closingRunTimeoutMs: timeoutMs / 2 },
    SAMPLE_RATE_HZ,
  );
  /** @type {CuckooError | null} */
  const failure = await new Promise((resolve) => {
    session.onMessage = ({ type, error, spool }) => {
      if (type === "ended") resolve(error);
      else if (spool.pendingTakeCount === 0 || performance.now() > deadline)
        session.close(session.takeLoss());
    };
  });
  if (failure) throw failure;
  const status = session.getSpoolStatus();
  if (status.recoveryError) throw new CuckooError("unavailable", status.recoveryError);
  if (status.pendingTakeCount === 0) return status;
  throw new CuckooError(
    "unavailable",
    `${status.unsavedFrameCount} frames of ${status.pendingTakeCount} takes are still in the ` +
      `spool: ${status.uploadError ?? "the timeout passed"}`,
  );
}
