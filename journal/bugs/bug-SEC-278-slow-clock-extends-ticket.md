# SEC-278: a slow clock extends a ticket, a stop has no fence, and small abuses by one member (open)

**Found by.** A review of the journal's limits.

## A slow clock extends a ticket (partly fixed)

**Cause.** Since [WRONG-103](bug-WRONG-103-one-clock-rejects-tickets.md), a command's ticket expires by the earlier of two wall clocks, so either one, if slow, extended it.

**Attempt.** The room's monotonic clock gives two more readings, from the origins that a mixer and a coordinator recorded at the placement. The second lowest of the four decides. One node gives at most two, so one fast clock still refuses no ticket. A clock that falls behind later, or belongs to any other node, extends none.

**What remains.** A node that was slow at the placement and still serves the command gives two slow readings against two right ones. That cannot be told from a node that was always fast. Counting the ticket's life from the join has the same flaw, because the same two clocks date the join. A third node's clock would decide it.

**Tests.** `TicketExpiryTest`, whose last test is the expected failure.

## Not attempted

A stop has [no fence](../capture-fences.md#not-covered). A fence for it would make each stop wait for two stores.
One member can also name a dead standby in an epoch every 2 s, outdate the tickets of 1 user in 64 by relaunches, name a segment that never existed in a recovered take, and get a fresh upload quota on each new replica.
