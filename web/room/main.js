// From an invitation's link to a seat: the name, the microphone check and the join.
/** @import { Visit } from "./types.js" */
/** @typedef {typeof import("../../browser/src/types.js")} ClientPackage */

import { getElement, showError } from "../console/dom.js";
import { ApiError, callApi } from "./api.js";
import { getInput, setAction, setText, setVisible } from "./elements.js";
import { describeError, runAction } from "./messages.js";
import { startMicrophoneCheck } from "./microphone_check.js";
import { runStage } from "./stage.js";
import { renderTakes } from "./take_list.js";
import { loadVisit, saveVisit } from "./visits.js";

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

/** @param {Visit} visit */
function renderUserIds({ namesByUserId }) {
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

/** @returns {Promise<Visit>} */
async function openInvitation() {
  if (!/^[\w-]+$/.test(token)) throw new ApiError({ code: "unauthenticated", message: "no token" });
  const visit = loadVisit(token);
  renderTakes(visit?.takes ?? []);
  if (visit) renderUserIds(visit);
  try {
    const { role } = await callApi(token, "invitation");
    return visit ?? { role, name: "", namesByUserId: {}, takes: [] };
  } catch (/** @type {any} */ error) {
    // A guest's seat outlasts the invitation.
    if (visit?.guest && error.code !== "not_found") return visit;
    throw error;
  }
}

/**
 * @param {ClientPackage} clientPackage
 * @param {Visit} visit
 */
async function joinRoom(clientPackage, visit) {
  const save = () => saveVisit(token, visit);
  const microphone = visit.role === "listener" ? false : undefined;
  const client = await clientPackage.createClient({ coordinators, microphone });
  const timer = setTimeout(() => client.close(), JOIN_TIMEOUT_MS);
  let guest;
  try {
    guest = visit.guest ?? (await callApi(token, "invitation/guests", { name: visit.name }));
    // Another ticket gets no link to the takes that an earlier one attended.
    if (!visit.guest) visit.takes = visit.takes.filter(({ sharePath }) => sharePath);
    visit.guest = guest;
    visit.namesByUserId[guest.user_id] = visit.name;
    save();
    await client.join(guest.ticket);
  } catch (error) {
    await client.close();
    forgetRefusedTicket(visit, error);
    throw error;
  } finally {
    clearTimeout(timer);
  }
  renderUserIds(visit);
  showScreen("stage");
  const attendance = { role: visit.role, ticket: guest.ticket, takes: visit.takes, save };
  runStage(client, attendance).then(({ error, hasLeft }) => {
    forgetRefusedTicket(visit, error);
    setText("#ended-title", error || hasLeft ? "You have left the room" : "The room has closed");
    setVisible({ "#join-again": Boolean(error) || hasLeft });
    showError(error ? describeError(error) : "");
    showScreen("ended");
  });
}

/**
 * @param {Visit} visit
 * @param {any} error
 */
function forgetRefusedTicket(visit, error) {
  if (error?.code !== "unauthenticated" && !/revoked|removed/.test(error?.message ?? "")) return;
  delete visit.guest;
  saveVisit(token, visit);
}

/**
 * @param {ClientPackage} clientPackage
 * @param {Visit} visit
 */
async function submitName(clientPackage, visit) {
  const name = getInput("#name").value.trim();
  if (name !== visit.name) delete visit.guest;
  visit.name = name;
  const join = () => joinRoom(clientPackage, visit);
  setAction("#join-again", join);
  if (visit.role === "listener") return join();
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
  const visit = await openInvitation();
  const clientPackage = await pendingPackage;
  setText("#role-description", ROLE_DESCRIPTIONS[visit.role]);
  getInput("#name").value = visit.name;
  getElement("#name-form").onsubmit = (event) => {
    event.preventDefault();
    runAction(getElement("#name-form button"), () => submitName(clientPackage, visit));
  };
  showScreen("name-form");
}

addEventListener("hashchange", () => location.reload());
getElement("[role=alert]").onclick = () => getElement("#stage").hidden || showError("");
startPage().catch((error) => showError(describeError(error)));
