# CHECK-6: a test's server could lose its port while it restarted

**Found by.** A developer, in a full run of the tests.

**Symptom.** `TlsTransportTest.AcceptsOnlyListedSecrets` failed once, because its server could not listen again.

**Cause.** The test closed a listener on an ephemeral port and bound that port again. A parallel test could be assigned the port in between. `HttpTest` had the same race.

**Fix.** Both fixtures keep a socket bound to the port, without listening. A connection to it is still refused while the server is down.

**Cost.** None.

**Test.** In a network namespace with 401 ephemeral ports, beside four processes that keep binding port 0, the two transport tests that restart their server failed 107 of 200 runs before, and none after.
