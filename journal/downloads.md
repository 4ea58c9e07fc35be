# Downloads must not delay admission

## Problem

With 48 downloads saturating the cores, admission's p99 rose from about 20 ms to about 100 ms, although
rendering ran on other threads at the lowest priority. Moving those from nice 19 to `SCHED_IDLE` had lowered
the median (32-41 ms to 19-27 ms) and left the p99.

## Options

Measured with `api_benchmark DIR downloads` on 13 vCPUs. Each row is one run of three alternating pairs of
phases, and includes the rows above it. Times are admission's, in milliseconds.

| Change | p50, idle | p50, downloading | p99, idle | p99, downloading |
|---|---|---|---|---|
| The benchmark receives downloads on its own thread | 10-12 | 25-33 | 18-24 | 88-119 |
| The event loop shares no lock with a worker | 12-14 | 12-14 | 21-26 | 35-77 |
| Concurrent renderings share four threads | 10-15 | 11-13 | 14-22 | 29-31 |
| Render buffers stay in the heap | 10-12 | 10-12 | 17-22 | 20-23 |

Throughput stayed at 12-13 one-minute mixes a second, except for one phase of the second row (9).

The first guess, that the benchmark delayed its own calls, was wrong. The other three changes all address
priority inversion, which I inferred from the code and these results and did not trace. The lowest priority
protects the event loop only until it needs something that a preempted worker holds. With 96 render threads
on ten cores, that worker then waits tens of milliseconds for its turn. Three things were shared:

- The queue locks of Asio in both directions, and a condition variable that delivered frames. Two relay
  threads of normal priority and a `std::promise` replace them.
- The process's memory map. Each 5 s block started three threads, and each decoded block of 1 MB was mapped
  and unmapped.
- The allocator's arenas. They still are, and may explain the few milliseconds that remain.

A separate render process would share nothing. It was not built: it needs its own store client and a way to
pass files back, for at most those few milliseconds.

## Other gaps in the timings

| Call | Before | After | Change |
|---|---|---|---|
| `cuckoo room list`, 40,000 rooms | 3.4 s | 0.67 s | Pages as protobuf instead of JSON |
| WAV stem of 4 min | 0.63 s | 0.22 s | Four blocks are decoded at once |
| WAV mix of 4 min | 4.2 s | 0.9 s | One thread per singer |

The two sides of each row are separate runs under different background loads.

## Mixing over a backing file

A directory of tracks on each coordinator would let signed links include the backing, but the operator would
have to copy a licensed catalogue to every coordinator. The backend posts the file instead. Raising the limit
on buffered bodies was rejected, because the server reads those before authentication; an audio body is
streamed to a temporary file after it.

Keeping the buffers made memory ratchet, since each thread's arena kept its own peak: 3 to 55 MB in five
minutes of the audit's load. The arenas are now trimmed after 5 to 10 s without a rendering.
