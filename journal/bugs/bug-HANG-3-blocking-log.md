# HANG-3: a full log pipe blocked a node's event loop

## Found by

Independent tester, platform.

## Symptom

A mixer whose standard error was a full pipe took a room over and then hung: 9 of 9 commands failed, and 3,780 frames
stayed unsaved. Script: `tests/repro/platform/blocked_log_pipe_stalls_room.py`.

## Cause

Nodes wrote each log message synchronously. That the room then did not move is a separate defect, in the mixer's health
reports.

## Fix

Messages go through a queue of 1 MiB to a writer thread. While it is full they are dropped, and a later message gives
their number. An exiting node waits up to 1 s for the queue.

## Cost

One thread per node. A crash can lose messages that are still queued.

## Test

`LoggingDeathTest`.

## Attempts and wrong guesses

spdlog's asynchronous logger was not used: its destructor joins the blocked thread, which also holds the lock of
`stderr`.

## libcuckoo

The library wrote its few warnings on the network thread to spdlog's default logger, which is standard output. They now
go through the same queue to standard error. Its thread starts at the first warning, and the app's exit then waits up to
1 s for it. An app's own spdlog logger no longer gets them. `LibraryLogDeathTest` shows it; there is no script.

A reviewer found two defects in that change. The queue's thread took SIGPIPE from a closed pipe, which killed an app with the
default action; it now blocks that signal. A forked child inherited the queue without its thread, and possibly with its lock
held, so its exit could wait or hang and its warnings were lost; fork handlers now reset the queue. `LibraryLogDeathTest`
has a test for each.
