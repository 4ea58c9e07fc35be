# SEC-14: errors gave anyone with a share link the stores' names and addresses

## Found by

Independent tester, console and share page.

## Symptom

With two stores down, the share page showed "call to 127.0.0.1:26015 failed", with each store's name and RPC address.

## Cause

The router returned every error's message to every caller. Joins, member commands and uploads passed on the errors of
mixers, stores and etcd in the same way.

## Fix

For a link, a ticket or an upload token, the router replaces the message of a 5xx error by a fixed one per code. The
coordinator logs the cause, at most once in 10 s per route. Callers with the API key get the cause as before.

## Cost

An app's own log has less detail about a server fault. Codes and statuses are unchanged.

## Test

`TakeApiTest.OnlyTheApiKeyGetsTheCauseOfAServerError`.
