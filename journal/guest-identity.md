# Who decides a guest's user id

## Problem

A host's mute, the stem and an erasure all depend on the user id. The room page kept one ticket and discarded it when the name changed or an error's text matched a pattern.
It discarded tickets that were good (SEC-260), kept one that was dead (HANG-290), and could not carry an id to a new link (SEC-276).

## Options

| Option | Why not |
|---|---|
| A finer code in every error, so that the page discards the right tickets | It crosses `Error`, the nodes' RPC, the HTTP API and the WebAssembly client. A new ticket would still have a new id, so another name, a new link or an outdated ticket would still lift a mute |
| The page remembers the mute, and mutes the new id itself | The page cannot tell a host's mute from other mutes, and the guest could undo it with one tap |
| **The page asks for a ticket at every join, and sends its previous ones** | Chosen |

The coordinator has read the room's record for that request anyway. Among the previous tickets of the invitation's role, it keeps the id of a user with the same name who is seated, muted by a host or not revoked. A host's mute of any of them passes to the new ticket.
Its first rule ignored [the role](bugs/bug-SEC-400-revoked-host-regains-role.md) and [the guest's own seat](bugs/bug-WRONG-401-guest-takes-another-id.md).
The page then has one decision, by the error's code: if the invitation is refused, it tries the stored ticket, because a seat outlasts the invitation.

A link to a take needs a ticket from before the take's stop, so the page keeps the ticket with each take whose link it still lacks.

An invitation is anonymous, so a guest who clears the browser's data is a new guest. Only revoking the link prevents that.
