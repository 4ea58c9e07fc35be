// Every join uses a new ticket. The server chooses its user id from this browser's earlier tickets,
// so the page never judges whether a ticket is still good, and never discards one.
/** @import { Guest, InvitationLink, Visit } from "./types.js" */

import { callApi } from "./api.js";
import { listVisits, makeVisitKey, saveVisit } from "./visits.js";

/** The API's limit. */
const MAX_PREVIOUS_TICKETS = 16;

/** @param {any} error */
export function isCredentialRefused(error) {
  return error.code === "unauthenticated" || error.code === "permission_denied";
}

/** @param {InvitationLink} link */
function listVisitsOfRole(link) {
  return listVisits(link).filter(({ role }) => role === link.role);
}

/**
 * @param {InvitationLink} link
 * @param {string} name
 * @param {Guest} guest
 */
function recordTicket(link, name, guest) {
  const visits = listVisitsOfRole(link);
  const earlier = visits.find((visit) => visit.guest?.user_id === guest.user_id);
  const { isSelfMuted, timingOffsetMs } = earlier ?? visits[0] ?? {};
  /** @type {Visit} */
  const visit = {
    key: earlier?.key ?? makeVisitKey(guest.user_id),
    roomId: link.roomId,
    tokens: [...new Set([...(earlier?.tokens ?? []), link.token])],
    role: link.role,
    name,
    guest,
    namesByUserId: { ...earlier?.namesByUserId, [guest.user_id]: name },
    takes: (earlier?.takes ?? []).map((take) =>
      take.sharePath ? take : { ticket: earlier?.guest?.ticket, ...take },
    ),
    joinUnixMs: Date.now(),
    isSelfMuted,
    timingOffsetMs,
  };
  saveVisit(visit);
  return visit;
}

/**
 * Returns the visit to join with, and its ticket. A guest's seat outlasts the invitation, so if that
 * has ended, this is the stored visit of `name`, with the refusal as `invitationError`.
 * @param {InvitationLink} link
 * @param {string} name
 * @returns {Promise<{ visit: Visit, ticket: string, invitationError?: unknown }>}
 */
export async function requestTicket(link, name) {
  const tickets = listVisitsOfRole(link)
    .flatMap(({ guest }) => guest?.ticket ?? [])
    .slice(0, MAX_PREVIOUS_TICKETS);
  try {
    const body = { name, previous_tickets: tickets.length > 0 ? tickets : undefined };
    /** @type {Guest} */
    const guest = await callApi(link.token, "invitation/guests", body);
    return { visit: recordTicket(link, name, guest), ticket: guest.ticket };
  } catch (error) {
    const visit = listVisitsOfRole(link).find((entry) => entry.name === name);
    if (!visit?.guest || !isCredentialRefused(error)) throw error;
    return { visit, ticket: visit.guest.ticket, invitationError: error };
  }
}
