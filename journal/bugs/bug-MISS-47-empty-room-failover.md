# MISS-47: commands failed for 6 s when an empty room lost its primary

**Found by.** An independent tester, recorded histories.

**Symptom.** A command applied after 5.8 s; the limit is 2 s.

**Cause.** Without members, a standby waited 5 s, so that a primary behind a partition had time to record that it has members.
`check_silent_primary` waited as long when a command was waiting and the record had no member.

**Fix.** While a request waits, the first live standby takes over after 0.5 s without the primary's beacons and heartbeats. That needs
every member in etcd's record to have fallen silent at least 2.5 s before the primary did.

**Cost.** A stall of over 0.5 s can move such a room, which has nobody to disturb.

**Tests.** `RoomWithoutConnectedMembersTest.CommandAppliesWithinTwoSecondsOfACrash`. In
`tests/repro/history/commands_fail_in_empty_room_failover.py` the command now applies after 0.6 s.

**Members who vanish with the primary, or never connected.** They may be singing with the primary behind a partition, so the first fix still waited 5 s for them.
The standby now waits until the primary and every member have been silent for 1.25 s. By then a member who reaches it has sent a keepalive, and a primary that reaches
etcd has recorded `has_unseen_members`. The standby also still asks the primary through two coordinators. The cost is for a primary that no other mixer or coordinator reaches,
whose members reach no standby, and whose commit takes over about a second: a command now replaces it, where commits of up to 5 s used to keep it.
`RoomWithoutConnectedMembersTest.CommandAppliesInTimeIfTheMemberVanishesWithThePrimary` covers 14 times of the crash.
