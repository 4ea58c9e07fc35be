# WRONG-41: the console showed false figures

## Found by

Independent tester, console and share page.

## Symptom

- In a room that was closed during a take, every singer read "uplink loss". The room counted as open until its take
  finished.
- A coordinator that restarted without etcd showed "Rooms 0" and "Nodes up 1 of 1", undimmed.
- Without etcd, the room list had no notice, and showed rooms that had failed over as unreachable.
- A mistyped room id read "Not up to date" and was retried every second. A proxy's HTML error gave a JSON parser's
  message. A name with U+2069 U+202E reordered the other names.

## Cause

- Members stop sending at the close, while the mixer still counts their frames as concealed. The status counted room
  records.
- The page showed the totals whatever `is_stale` said.
- The API answered from a stale index with status 200.
- Every error was taken for a temporary one with a JSON body. U+2069 ends the isolation of a `bdi` element.

## Fix

- A closed room shows no link figures, and the Rooms page omits it. `room_count` counts open rooms.
- While the status is stale, its totals read "unknown" and the nodes are dimmed.
- The fix of WRONG-21 makes that list fail, which dims the page.
- A 400 is shown once with its cause, and a foreign response by its status. Text loses its directional controls and
  paragraph separators.

## Cost

`room_count` omits closed rooms whose takes are still being saved. `GET /v1/rooms` still lists them, with `is_closed`.

## Test

`tests/system/console_faults_test.js`, in Chromium on a real cluster.
