# MISS-59: a ticket from a Windows text file was refused

## Found by

A developer, who gave the commands their configuration, key, workload and ticket files as other editors save them.

## How it showed

`--ticket "$(cat FILE)"` failed with `HTTP header "authorization" contains a line break`.

## Cause

The shell removes a final line feed, but not a carriage return.

## Fix

`sing` and `listen` remove white space around the ticket, and a byte order mark.

## Cost

None.

## Tests

`RealProcessSingTest.JoinsWithATicketFromAWindowsTextFile`.
