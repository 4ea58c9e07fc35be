# WRONG-48: a restarted store was `up` on its old registration

**Found by.** An independent tester, operator.

**How it showed.** Each store in turn was restarted with a wrong etcd setting. Each was ready and `up` at once, so the
rolling restart went on and took all three down (`tests/repro/operator/restarted_store_up_on_old_registration.py`).

**Cause.** The old process's record lasts for its lease of 4 s, and the new process answered the coordinator's pings in
its place. A store's readiness did not depend on etcd.

**Fix.** A ping's answer names the incarnation, and a mismatch shows the node as `unreachable`. Pings are a second
apart, so a node is also not ready before it has registered.

**Cost.** One optional field. A store that starts while etcd is down works as before, but its `/readyz` is 503 until
etcd returns.

**Tests.** `StatusTest.RestartedNodeIsNotUpOnItsPredecessorsRegistration`. The readiness rule is covered only by the
script.
