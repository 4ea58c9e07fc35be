/** @import { Client, CuckooError } from "../../browser/src/types.js" */
/** @import { Attendance } from "./types.js" */

import { runPeriodically } from "./api.js";
import { getInput, setAction, setVisible } from "./elements.js";
import { HostControls } from "./host_controls.js";
import { MemberList } from "./member_list.js";
import { clearError } from "./messages.js";
import { MuteControl } from "./mute_control.js";
import { SongLoader } from "./song_loader.js";
import { SongView } from "./song_view.js";
import { SoundControls } from "./sound_controls.js";
import { TakeLinks } from "./take_list.js";

/** Longer than a failover, or the handshake after a join. */
const CONNECTION_WARNING_DELAY_MS = 2000;
const LINK_REPORT_INTERVAL_MS = 4000;
const TAKE_LINK_INTERVAL_MS = 1000;
const HOST_REFRESH_INTERVAL_MS = 15_000;

/**
 * A phone that locks its screen stops the microphone.
 * @param {AbortSignal} signal
 */
function keepScreenOn(signal) {
  const requestLock = async () => {
    const lock = await navigator.wakeLock?.request("screen").catch(() => null);
    signal.addEventListener("abort", () => lock?.release());
  };
  document.addEventListener("visibilitychange", requestLock, { signal });
  requestLock();
}

/**
 * Shows the room of a client that has joined. Resolves when the client has ended.
 * @param {Client} client
 * @param {Attendance} attendance
 * @returns {Promise<{ error: CuckooError | null, hasLeft: boolean }>}
 */
export async function runStage(client, attendance) {
  const { visit, ticket } = attendance;
  const { role } = visit;
  const controller = new AbortController();
  const { signal } = controller;
  const loader = new SongLoader(client, ticket);
  const songView = new SongView();
  const memberList = new MemberList();
  const soundControls = new SoundControls(client, visit, role !== "listener");
  const muteControl = new MuteControl(client, visit, role !== "listener");
  const hostControls = role === "host" ? new HostControls(client, ticket, songView) : null;
  const takeLinks = new TakeLinks(attendance);
  const requestLinks = () => takeLinks.requestLinks(client.getStatus().room?.takeId);
  let connectedTimeMs = performance.now();
  let wasConnected = false;
  let hasLeft = false;

  const render = () => {
    const status = client.getStatus();
    const { room } = status;
    if (!room) return;
    loader.update().catch(console.warn);
    takeLinks.noteTake(room, loader.song?.title ?? "Recording");
    songView.render(client, room, loader);
    memberList.render(client, room);
    soundControls.render(status);
    muteControl.render(status);
    hostControls?.render(room);
    if (status.link.isConnected && !wasConnected) clearError("unavailable", "unknown_outcome");
    wasConnected = status.link.isConnected;
    if (wasConnected) connectedTimeMs = performance.now();
    setVisible({
      "#connection": performance.now() - connectedTimeMs > CONNECTION_WARNING_DELAY_MS,
    });
  };
  getInput("#position").inert = !hostControls;
  client.on("status", render);
  render();
  setAction("#leave", async () => {
    hasLeft = true;
    // A link needs a seat, and "ended" reports a failure of the leave.
    await requestLinks().catch(console.warn);
    await client.leave().catch(() => {});
  });
  keepScreenOn(signal);
  runPeriodically(() => memberList.refreshLinks(ticket), LINK_REPORT_INTERVAL_MS, signal);
  runPeriodically(requestLinks, TAKE_LINK_INTERVAL_MS, signal);
  if (hostControls) runPeriodically(() => hostControls.refresh(), HOST_REFRESH_INTERVAL_MS, signal);
  client.on("command", ({ kind }) => {
    if (kind !== "close") return;
    songView.isRoomClosed = true;
    requestLinks().catch(console.warn);
  });
  client.on("command", ({ kind, isCapturePositionUnknown }) => {
    if (hostControls && (isCapturePositionUnknown || kind === "play"))
      setVisible({ "#offline-capture": isCapturePositionUnknown });
  });

  /** @type {CuckooError | null} */
  const error = await new Promise((resolve) => client.on("ended", resolve));
  controller.abort();
  setVisible({ "#connection": false, "#offline-capture": false });
  return { error, hasLeft };
}
