# The archive's CPU and throughput

## Problem

The first version cost 23% more server CPU, and moved 81 takes a second without audio. The goals are 10% and 400. **The first is still missed, and the second is met only in the simulator.**

## Measurement

`tests/load/measure_archive.py` records 120 takes through mixers, with four singers for 50 s and chunks of 400 ms, as in a full `reference` cluster. It then archives the same files
with either build. One coordinator, three stores, etcd and MinIO shared two vCPUs and a tmpfs, on a machine with a load average of 80 to 120. Idle CPU is subtracted, and MinIO's is left out.
Each figure is one run, in ms of CPU per take (measured).

| | Before | After |
|---|---|---|
| Copy: coordinator | 11.3, 11.1 | 9.3, 10.1 |
| Copy: stores | 10.1, 10.5 | 6.4, 7.3 |
| Verify and move: coordinator | 11.2, 11.2 | 10.3, 10.2 |
| Verify and move: stores | 16.6, 16.5 | 11.1, 12.5 |
| Total with etcd | 49.6, 49.9 | 37.7, 40.7 |
| Per frame, and its share of 21.9 us | 5.1 us, 23% | 3.9 to 4.2 us, 18 to 19% |
| Total without audio (1,500 takes) | 17.7 | 15.9 |
| Takes a second without audio: copy; move | 147; 86 | 157; 113 |

So 16 ms of a take's cost is fixed, and a frame adds 2.4 us. A take of four minutes would cost 2.7 us per frame, or 12% (extrapolated).

| Change | Gain |
|---|---|
| One pass over the chunks for up to eight stems | With chunks of 200 ms, the stores' copy fell from 10.2 to 6.4 ms |
| The file's hash signs the request; OpenSSL instead of Nettle; Ogg pages are copied as blocks | Together 1 to 2 ms per direction |
| Stores erase moved chunks a segment at a time | Most of the stores' 4 to 5 ms in the move |
| 128 takes and 96 requests at a time, instead of 32 and 24 | Two coordinators copy and move 562 takes a second, with 10 ms per request and 25 ms per sync (simulated). The CPU for 400 is 6.4 cores (extrapolated) |

## What is left

The profile is flat. The coordinator spends 23% in the kernel, 20% in copies and allocation, 20% in hashes, 10% in libogg and 7% in libcurl. The fixed cost comes from 31 requests, a seal and three
writes of the state. Fewer objects per take would need another layout of the bucket.

## Wrong guesses

- Hashing four times was not the main cost. With chunks from mixers, not uploads, the stores' deletions were: 30 to 40 ms per take at 200 ms a chunk.
- An empty `Expect:` header, to save a round trip, made libcurl 7.88 sign a header that it did not send, and MinIO refused every write.
