# The release check of upgrades, installations and browsers

An independent check of the promises of the changelog, the README, `browser.md` and `room-page.md`, on real processes and Chromium 156. All results are measured.
The machine had a load average of 60 to 300 on 22 cores, and up to 40% steal time. So they judge outcomes, and **no gap or lag was verified**.

## Upgrade from 3f11dee7

The former release wrote finished takes, a revised and a deleted one, an erasure, links and three open rooms. Two singers were killed with unsaved frames, and two sang on.
Then only the changelog's steps ran, with etcd left running.

| Promise | Verdict |
|---|---|
| Data opens whole | Kept: 40 answers have the same fields, and the same SHA-256 for every stem and WAV mix of every revision |
| Links work; a deletion and an erasure stay | Kept. An old link also opens a rendition, and a new erasure is complete after the step with `retire-former-disks` |
| Open rooms survive | Kept: both singers were back after 6 to 8 s, and every frame of their complete stems matched the input at its position |
| Old spools upload | Kept, with either release's `cuckoo upload`. A take without a returning member is `is_interrupted`, with complete stems |
| An app on the old libcuckoo sings and uploads | Kept, with a ticket from before the upgrade, through a mixer crash, and after a kill |
| An old cursor gets `conflict`; an old `Idempotency-Key` finds its room | Kept |
| Programs of the old documents work | The old tutorial and the old tests of the API, CLI and protocol pass. No symbol, metric or flag is gone but `is_cluster_initialized`. One of two runs of the API test found [MISS-156](bugs/bug-MISS-156-retired-store-listed-again.md) |

One run timed out at its last read, while etcd was starved for 90 s; its directory opened afterwards. In another, a killed singer's stem ended 1.8 s before the room's position, with all
172 spooled frames stored. A starved singer is the inferred cause. The check now pauses the room first, and requires the stem to reach that position.

## Installation

| Promise | Verdict |
|---|---|
| The README's commands, from a `file://` clone and from the extracted package | Kept: complete takes from native singers, the room page and the npm package |
| The guide's example, with Vite's server and its bundle | Kept: complete takes |
| The scripts install what they need | In a minimal Debian 12, CMake configured, and every header, library, program and Python module that the build and tests name was present. ESLint, `tsc` and three test files passed on Node 18. The full build and `scripts/test` were not run there. Firefox 140 fails `firefox_test.js`; 153, from `bookworm-security`, passes |
| `scripts/test-deployment` | **Did not pass.** All nine nodes started, and its first harness run was invalid, from late senders. A copy that went on restarted every node and rejoined etcd with 66,093 of 66,093 frames saved. That run was invalid too, and missed `timeliness`, `lag` and `failover_gap` |
| The eight reported cases | Seven pass. `cpu_quota_ignored.py` needs idle cores, and its control failed in both runs: the quota lowered 720 and 775 seats to 44 and 52, with 5.5 and 4.8% concealed, against 39.8 and 4.1% without it |

## Browsers

Each page sang its own tone, and another while muted. It recorded its events, and every 50 ms its link, its spool and the tones that it heard.
Each stem must be complete, have exactly the frames that its page counted, and have none of the muted tone. Commands must have one order.

| Case | Verdict |
|---|---|
| The 4-day rotation, by an offset of the nodes' clocks, then three kills of the primary and a new member; also without WebSocket | Kept |
| A rotation of the cluster's secret, with 14 restarts, then a kill | Kept. The first handshakes with a restarted mixer fail, because the page refreshes its hashes only after using them |
| A renewed `wss` certificate, then a kill | Kept: served after 33 and 57 s |
| etcd emptied, a kill, then `cluster recover` with unsaved frames | Kept: the clients end, the take is complete, and a new room sings |
| A local mute through a failover, a host's mute just after a kill, and a mute of an offline singer | Kept: nothing muted was heard or stored, and the offline singer got `data_loss` |
| A reload with unsaved frames, and one while muted | Kept. On the starved machine, three reloads missed the 450 ms, and said that the end was unknown |
| A reload while the stores are paused for 35 s | **Broken**, and fixed: [LOSS-155](bugs/bug-LOSS-155-room-page-gives-up-upload.md) |

Wrong guesses: a take that seemed stuck in `saving` was the check giving up at a 503. A fixed share of 90% of frames with the tone failed once, at 89%, for a page whose audio ran at 21 kHz; it is now 95%, apart from the fades at underruns.
