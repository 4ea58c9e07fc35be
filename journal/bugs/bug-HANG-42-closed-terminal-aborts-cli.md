# HANG-42: `cuckoo` aborts if it cannot write its output

## Found by

An independent tester, command line.

## How it showed

`sing` and `listen` died by SIGABRT when their terminal closed, after they had left and saved. The promised status is 0 or 1.

## Cause

`fmt::print` throws if a write fails, and nothing caught that. A failed write of buffered output, as to a full disk, went unnoticed.

## Fix

A command that cannot write or flush standard output exits with 1 and names the cause. Progress and errors ignore a failed write, so an
export goes on without its terminal.

## Cost

None.

## Tests

`CliTest.test_a_failed_write_to_standard_output_exits_with_1`; `tests/repro/platform/closed_terminal_aborts_sing.py`.
