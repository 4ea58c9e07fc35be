# CHECK-7: the deployment test ran the guide's prose

**Found by.** An independent tester, operator's tools.

**Symptom.** `scripts/test-deployment` ended with a syntax error before its rolling restart.

**Cause.** It split the guide at fences without a language or with `sh`. A new `toml` block swapped code and prose from there on.

**Fix.** A fence can name any language.

**Cost.** None.

**Test.** `check_deployment_commands` in `scripts/lint` parses the extracted commands, and requires the restart command among them.
