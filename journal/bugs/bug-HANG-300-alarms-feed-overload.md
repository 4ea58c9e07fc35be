# HANG-300: alarms feed an overload

**Found by.** A review of the journal, and then a run on 33 machines of which four had slow links and stolen cores.

**Symptom.** With long round trips, mixers that had lost half of their CPU time concealed 76 to 92% of the audio, with gaps of 2.3 s. With a quarter of it they sent no usable mix at all (both simulated).
On the machines, rooms changed their primary up to 23 times in 40 s, and clients sent 6,500 rejoins a second.

**Cause.** The budget for alarms exempted round trips over 80 ms and alarms older than 30 ms, which in an overload are all of them. A standby counted as overloaded only until it first caught up, and then took backups and streams again.
Clients duplicated frames to an overloaded standby after each alarm. A sick standby took back each room that had just left it.

**Fix.** A standby that is behind relays nothing and answers sparsely, at any round trip. It reports an overload for as long again as that lasted, up to 250 ms. Takeovers that did not help back off, and so do rejoins that a server sheds. See [shared-stalls.md](../shared-stalls.md).

**Cost.** A member who is cut off from the primary is not relayed by a standby that is behind. After an overload of the coordinators, a member can take 10 s to rejoin instead of 2.5.

**Tests.** `SlowFullMixersTest.AlarmsOnLongRoundTripsDoNotFeedTheLossOfHalfTheCpu` and `MixersWithAQuarterOfTheirCpuStillMixAndAnnounce`, `TenureHistoryTest`, and `SingingRoom.MembersRejoinLessOftenWhileServersAreOverloaded`.

**What remains.** An alarm still triples a client's packets on a link that it shares with others. Tunnels were not tried.
