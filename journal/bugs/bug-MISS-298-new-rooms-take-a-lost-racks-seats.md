# MISS-298: new rooms got the seats that a lost rack's rooms needed

**Found by.** An independent tester, with twelve full mixers in three racks, and a backend that went on asking for rooms after the loss of one rack.

**Symptom.** The survivors ended above their seat limits, although `covered_loss` had been `rack`.

**Cause.** The loss of a rack spends the reserve for it within a second, which raises each survivor's capacity. Rooms without connected members are taken over seconds later, and counted nowhere until then.

**Fix.** A mixer counts the seats of the rooms of which it is the first standby, by primary. Once a primary no longer counts in the reserve, those seats count against new rooms.
A peer that is only slow to answer stays in the reserve, so its rooms are not counted twice.

**Cost.** A map entry for each peer. A room whose primary and first standby are both lost is not counted before its takeover; the remaining reserve covers those.

**Test.** `ReserveTest.NewRoomsDoNotGetTheSeatsThatTheRoomsOfALostRackNeed`. The tester's script admits no room after the loss, and every survivor has exactly its 96 seats.
