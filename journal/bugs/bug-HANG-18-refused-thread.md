# HANG-18: a refused thread aborted a coordinator

## Found by

Independent tester, platform.

## Symptom

When `clone` failed with EAGAIN during a download, as at `TasksMax`, the coordinator ended with an uncaught
`std::system_error`. Script: `tests/repro/platform/thread_limit_aborts_coordinator.py`.

## Cause

`run_in_parallel` starts threads for each block, and heap trimming starts one per worker. Neither handled a failure.

## Fix

Both use `try_start_thread`. The threads that exist process all items, and trimming counts its latch down for a thread
that did not start.

## Cost

None.

## Test

`RenderThreads.RunsTasksAndTrimsWhileThreadsAreRefused`.
