// From an invitation's link to a seat: the name, the microphone check and the join.
/** @import { InvitationLink, Visit } from "./types.js" */
/** @typedef {typeof import("../../browser/src/types.js")} ClientPackage */

import { getElement, showError } from "../console/dom.js";
import { ApiError, callApi } from "./api.js";
import { getInput, setAction, setText, setVisible } from "./elements.js";
import { isCredentialRefused, requestTicket } from "./guest_tickets.js";
import { describeError, runAction } from "./messages.js";
import { startMicrophoneCheck } from "./microphone_check.js";
import { runStage } from "./stage.js";
import { renderTakes } from "./take_list.js";
import { listVisits } from "./visits.js";

const ROLE_DESCRIPTIONS = {
  host: "You're the host: you pick the songs, and start them.",
  singer: "Sing with your friends, on the beat, wherever they are.",
  listener: "Listen to your friends sing.",
};

/** The client retries a join for ever. */
const JOIN_TIMEOUT_MS = 20_000;

const token = location.hash.slice(1);
const coordinators = [new URL("..", import.meta.url).href];

/** @param {"name-form" | "microphone-check" | "stage" | "ended"} name */
function showScreen(name) {
  for (const id of ["name-form", "microphone-check", "stage", "ended"])
    setVisible({ [`#${id}`]: id === name });
  setVisible({ "#room": name === "stage", "#leave": name === "stage" });
}

/** @param {Visit[]} visits Newest first. */
function renderVisits(visits) {
  renderTakes(visits);
  const namesByUserId = Object.assign({}, ...visits.map((visit) => visit.namesByUserId).reverse());
  const entries = Object.entries(namesByUserId).map(([userId, name]) => `${userId} (${name})`);
  const subject = entries.length > 1 ? "these ids" : "this id";
  setText(
    "#guest-id",
    `To have your recordings erased, give the organizer ${subject}: ${entries.join(", ")}`,
  );
  setVisible({ "#guest-id": entries.length > 0 });
}

/** @returns {Promise<ClientPackage>} */
async function loadClientPackage() {
  if (!isSecureContext)
    throw new Error("Browsers allow a microphone only over HTTPS. Ask the host for an https link");
  if (!crossOriginIsolated)
    throw new Error("This browser cannot sing here. Open the link in a current Chrome or Firefox");
  const url = new URL("client/index.js", import.meta.url).href;
  return import(url).catch(() => {
    throw new Error(
      "The page could not load its audio engine. Reload it; if that fails, the server's owner has to run scripts/build-browser",
    );
  });
}

/** @returns {Promise<InvitationLink>} */
async function openInvitation() {
  if (!/^[\w-]+$/.test(token)) throw new ApiError({ code: "unauthenticated", message: "no token" });
  const visits = listVisits({ token });
  renderVisits(visits);
  try {
    const { role, room_id: roomId } = await callApi(token, "invitation");
    return { token, role, roomId };
  } catch (/** @type {any} */ error) {
    // A guest's seat outlasts the invitation.
    const visit = visits.find(
      ({ tokens, guest }) => tokens.includes(token) && guest && guest.expires_unix_ms > Date.now(),
    );
    if (!visit || error.code === "not_found") throw error;
    return { token, role: visit.role, roomId: visit.roomId };
  }
}

/**
 * @param {ClientPackage} clientPackage
 * @param {InvitationLink} link
 * @param {string} name
 */
async function joinRoom(clientPackage, link, name) {
  const microphone = link.role === "listener" ? false : undefined;
  const client = await clientPackage.createClient({ coordinators, microphone });
  const timer = setTimeout(() => client.close(), JOIN_TIMEOUT_MS);
  let attendance;
  try {
    const { visit, ticket, invitationError } = await requestTicket(link, name);
    attendance = { link, visit, ticket };
    // Before the join, so that no frame is captured without them.
    client.setMuted(Boolean(visit.isSelfMuted));
    if (visit.timingOffsetMs) client.setTimingOffset(visit.timingOffsetMs);
    await client.join(ticket).catch((error) => {
      throw isCredentialRefused(error) ? (invitationError ?? error) : error;
    });
  } catch (error) {
    await client.close();
    throw error;
  } finally {
    clearTimeout(timer);
    renderVisits(listVisits(link));
  }
  showScreen("stage");
  runStage(client, attendance).then(({ error, hasLeft }) => {
    setText("#ended-title", error || hasLeft ? "You have left the room" : "The room has closed");
    setVisible({ "#join-again": Boolean(error) || hasLeft });
    showError(error ? describeError(error) : "");
    showScreen("ended");
  });
}

/**
 * @param {ClientPackage} clientPackage
 * @param {InvitationLink} link
 */
async function submitName(clientPackage, link) {
  const name = getInput("#name").value.trim();
  const join = () => joinRoom(clientPackage, link, name);
  setAction("#join-again", join);
  if (link.role === "listener") return join();
  const stopCheck = await startMicrophoneCheck();
  setAction("#join", () => {
    stopCheck();
    return join().catch((error) => {
      showScreen("name-form");
      throw error;
    });
  });
  showScreen("microphone-check");
}

async function startPage() {
  const pendingPackage = loadClientPackage();
  // Also with a link that no longer works. This compiles the WebAssembly module before the join.
  // A client cannot take over the files that this upload has locked, and a guest may never return.
  pendingPackage
    .then(({ uploadSpool }) => uploadSpool({ coordinators, timeoutMs: Infinity }))
    .catch(console.warn);
  const link = await openInvitation();
  const visits = listVisits(link);
  renderVisits(visits);
  addEventListener("storage", () => renderVisits(listVisits(link)));
  const clientPackage = await pendingPackage;
  setText("#role-description", ROLE_DESCRIPTIONS[link.role]);
  getInput("#name").value = visits.find(({ role }) => role === link.role)?.name ?? "";
  getElement("#name-form").onsubmit = (event) => {
    event.preventDefault();
    runAction(getElement("#name-form button"), () => submitName(clientPackage, link));
  };
  showScreen("name-form");
}

addEventListener("hashchange", () => location.reload());
getElement("[role=alert]").onclick = () => getElement("#stage").hidden || showError("");
startPage().catch((error) => showError(describeError(error)));
