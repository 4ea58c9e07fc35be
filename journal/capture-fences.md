# Capture fences instead of the save lease

**Problem.** A mixer checks frames against its own copy of the capture windows, which is outdated once it has been replaced unnoticed. The
[save lease](bugs/bug-LOSS-33-former-primary-saves.md) let six voters and a timer of 440 ms decide whether it could still save. Three cases got through it (LOSS-33, LOSS-40, SEC-19),
and it stopped saving in cases that were safe (MISS-70, MISS-79). It was kept so that a singer could be muted while two stores were down. That promise is withdrawn.

**Decision.** [Capture fences](../docs/commands.md#capture-fences): two stores sync a fence before the command commits, and every writer reads the fences from two stores between closing a chunk and sending it.

## Where the fence is checked

| Option | Result |
|---|---|
| Each store refuses a fenced append | The third store has no fence and accepts the chunk. `CHECKS_AT_THE_STORE` in the model fails |
| The same, and the seal leaves such chunks out | Not built. A seal that reads the third store and one fenced store cannot tell a refused chunk from one that the silent store acknowledged before its fence. It would need a second write that records what the fenced stores held, and a filter in seals, reads and repairs. The muted audio would still be on a disk |
| The writer reads the fences before it writes | Chosen. No store gets such a frame, so seals, reads and repairs do not change, and nothing is ever dropped from a store |
| The writer reuses the answer to its previous append | Saves the request, but that answer precedes the frames. `CHECKS_BEFORE_ARRIVAL` fails |

A fence is a field of the take's state, which only moves forward. Comparisons and moves therefore copy it with no new code. A blob would have made a revision.

## What a fence names

| Option | Result |
|---|---|
| The event's sequence number | Known only inside the room's log, so a seek would wait behind a mute's store timeout. Outside the log, any other event invalidates it |
| One number per room | A mute that fails during an outage of etcd stops all saving. An earlier attempt measured 587 unsaved frames |
| One number per participant | Chosen. Other commands do not interfere, and a failed mute holds one singer's frames. It needs no tick: the mixer filters held frames by the record that has the number |

The primary lifts a fence only when its own writer runs into one that no request of its own is using. So no timer and no state of a dead primary is needed. A command checks at its commit that
its fence is still the next one; without that, `COMMITS_AFTER_LIFT` fails.

## Wrong guesses

- **Counting only verified stores in a read.** A store can acknowledge a fence, lose its disk, and compare itself with its peers before the second store has the fence. Waiting until it was verified closed that, but paused saving
  for 5 s after a restart, and two store tests failed. Writing each fence twice closed it too, and was on main for a few commits. The stores' process numbers now discount the first acknowledgement, so one write suffices.
- **`COMMITS_AFTER_LIFT` first passed,** because the model's only mixer lifted a fence after its one frame had arrived. Any primary can now lift one at any time.
- **Eleven tests first reported lost frames.** The fixture's upload stores nothing, and its frames had been counted as acknowledged by a mixer.

## Cost

Simulated: 100 mutes of a singer during a take, with etcd commits of 5 ms and no link delay. Each cell is the median and the maximum in ms. A real store syncs at most every 50 ms, which can add that much.

| Store sync | The singer hears of it, before | After | Response, before | After |
|---|---|---|---|---|
| 2 ms | 11, 13 | 15, 18 | 14, 19 | 19, 24 |
| 20 ms | 10, 14 | 34, 54 | 34, 54 | 57, 84 |
| 500 ms | 10, 14 | 684, 1,010 | 703, 705 | 782, 1,108 |

"After" was measured while each fence was still written twice, which added one round trip. So slow stores now delay a mute in the live mix too, and it fails if they take over 1.5 s.

Measured: `store_benchmark DIR load 250` on 4 cores of a machine with a load average of 80, alternating with a build that skips the read. The table has the first phase of each run, in order.

| | Without the read | With it |
|---|---|---|
| Three stores, us per frame | 3.45, 3.11, 3.12 | 3.21, 3.76, 3.03 |
| Writer, us per frame | 1.61, 1.41, 1.50 | 1.45, 1.66, 1.42 |
| Save latency p99, ms | 441, 446, 438 | 441, 441, 429 |

The difference there is within the noise. In the phase with one slow disk, the stores took 3.40 to 3.86 us with the read, and 2.76 to 3.23 without.

## Tests

`models/save_fence.pml` has 4 passing cases and 15 planted faults. `SaveFenceTest` and `RandomFenceTest` run mixers with the real writer and stores, and look at every disk; `CaptureFenceTest` has the stores alone.
Each of these changes to the code made at least one of them fail: no hold, no filter, dropping all held frames, a read from one store, counting a store before its comparison, no process numbers, no lift,
a fence during a known outage of etcd, none for a sealed take, and none after a run's own leave.

## Found by an independent test

A cut-off primary that lacked a mute lifted its fence on an etcd that had been restored from before the mute. Its own record matched the backup, and its write came before any other
node had recorded the loss, so 876 muted frames were stored (simulated). A lift now first checks etcd against two of the room's stores
(`RestoredRecordTest.CutOffPrimaryLiftsNoFenceOfAMuteThatTheBackupLacks`). A backup from after those stores last reached etcd still passes that check.

## Not covered

A fence ends a capture, and a stop does not. Until the singer's last declaration is sealed ([SEC-23](bugs/bug-SEC-23-modified-app-adds-after-leave.md)), a cut-off mixer that missed a stop saves frames past it, which the take keeps but does not render, as it would from an upload.

## Special cases of the rule in 0.2.0

| Case | Result |
|---|---|
| Two of the room's stores are unreachable, or take over 1.5 s to sync | A mute, removal, leave or second join that ends a capture gets `unavailable`. A singer's own app still mutes at once |
| The command never commits | The primary finds the fence in step 2, has two of the room's stores confirm that etcd is [no backup](../docs/etcd.md#incarnations), and lifts it with a `lift_fence` event. Until then, only that singer's frames wait, on the mixer and in the app |
| etcd is lost during the commit | The outcome is unknown, so that singer's frames wait until etcd returns. A primary that already knows of the outage writes no fence |
| The take is sealed after that run's last declaration, mute or leave | The seal's own write carries a permanent fence, so a stop costs no further round trip. Until the take is finished, a mute writes that fence too |
| The take has been sealed without that run's last declaration | The room follows the capture until an event ends it, or the run declares a later take. That fence is permanent too, because only a mixer with an outdated record still admits frames for the take |
| A store restarts, or joins the group | It answers once it has copied the take states, and with them the fences. An answer from its [earlier process](../docs/take-store.md#trust-and-quorums) no longer counts |
