# HANG-340: a replaced store that returned disabled its replacement

**Found by.** A tester, on real processes.

**Symptom.** Two processes with one id invalidated each other once a second, and one further crash stopped 67 groups.

**Cause.** Each took a higher process number whenever it saw the other's, and overwrote its report.

**Fix.** A store follows the node directory, as mixers do: 8 s after another process is registered under its id, it stops polling, reporting and maintaining the map, until that process is gone.

**Tests.** `Trust.ReplacedProcessThatReturnsLeavesItsReplacementVerified`.
