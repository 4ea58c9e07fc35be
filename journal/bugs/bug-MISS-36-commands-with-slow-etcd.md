# MISS-36: commands and admissions miss their limits (partly fixed)

**Found by.** Earlier seeds and fault runs. The first cause below was found when a change of timing made regression seed
1741 fail.

**How it showed.** In that workload all coordinators restart while a room's primary is cut from etcd. With other seeds,
a command took 2 to 3 s in about half of 100 runs, before that change too.

**Cause.** A waiting command makes a standby take over at once. A coordinator tried only once per request to tell each
standby, and counted that as done even if it had not yet loaded the mixers. Separately, a coordinator's first admission
after 30 idle seconds waited for a lease, so it took two commits.

**Fix.** The coordinator starts another wait at each read of the record. It also keeps its lease current once it has
admitted a room.

**Cost.** One lease per coordinator every 10 s.

**Tests.** `RoomRouterTest.CommandAlsoWaitsAtAStandbyThatRegistersLate` and
`AdmissionTest.FirstRoomAfterAnIdlePeriodTakesOneCommit`. None of 40 seeds of that workload now misses the command limit
(simulated).

**Failed attempts and wrong guesses.** Commands also take up to 3.8 s while a room's three mixers are cut off, in 14 of
20 seeds of `room-mixers-cut-off-during-seeks`, because the room is placed again only once their leases have ended. In a
prototype, an isolated primary told its members to rejoin at once, and a join placed the room again if its mixers
answered neither directly nor through a peer. None of 30 seeds then missed the limit.

It was not kept. With a round trip of 150 ms, a partition of 1 s then failed `timeliness` in 6 of 12 seeds, where none
had, since placing a room again interrupts its mix. By reading, it would also part an app on an earlier libcuckoo from
the others for 3 s, and it lacked a proof that the old primary had lost etcd.

**What remains.** A command needs up to two commits, and one more per failed mixer, so slow commits still break the
limits. An election takes 1 to 2 s and an admission needs a commit, so rooms that arrive early in one are refused. Seed
20001232 still fails: its command takes 1.2 s across a failover, 1 s after a slow disk has recovered, and the workload
allows 1 s near a slow disk. Seed 30001252 now passes, for an unknown reason.

Seed 52000668 passes since cdfd882c, without a fix aimed at it. In its trace there, a coordinator reached the standbys only 1.3 s after a command, because it learns them from a read of etcd, which waited for an election.

**Real disks and relays.** The limits above 400 ms were simulated with quick reads. A real read needs a barrier, which is a commit, and a takeover reads. With both simulated, commits of 606 ms and a mixer's fault gave commands of 2.6 and 3.1 s in two regression workloads,
and commits of 2 s and more up to 10.5 s. A relay adds a commit when a merged transaction conflicts. While all commits time out, its one window also refuses writes that their own nodes would have sent: seed 473175 has a command of 10.6 s, against a stated limit of 6.2 s.
