# WRONG-49: a kill just as a take began left it incomplete

**Found by.** Independent tester, clients

**Symptom.** The app was killed between the play and the first write to the take's log. The upload succeeded, and the
take never became complete.

**Cause.** The run's log of unknown takes excluded the take before the take had a log.

**Fix.** The take's log is written first.

**Cost.** None.

**Tests.** `OutageTest.AppThatIsKilledAtAnyWriteOfATakesStartDeclaresIt`,
`tests/repro/client/kill_at_take_start_never_declared.py`.
