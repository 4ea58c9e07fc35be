# MISS-38: the packaged unit forbade port 443

## Found by

A review of the deployment files.

## Symptom

The manual recommends port 443 for `tunnel_listen`. Under the unit's empty capability set, the mixer exits with
"Permission denied".

## Cause

`cuckoo@.service` had no `CAP_NET_BIND_SERVICE`.

## Fix

The unit grants it as an ambient capability. The AF_XDP drop-in adds to that set.

## Cost

Nodes can bind ports below 1024.

## Test

`tests/system/package_test.js` checks the unit's text. Run once as an unprivileged user under `setpriv`, a mixer failed
with the old set and bound port 443 with the new one. The unit was not run under systemd.
