# CHECK-10: `scripts/run-scenarios` crashed without scenario names

**Found by.** A developer, running the full set.

**Symptom.** A `KeyError` before any scenario ran.

**Cause.** The script required `cluster.mixers`, which `client-long-absences.toml` leaves at the harness's default.

**Fix.** It uses that default of three. There is no cost.

**Test.** `tests/python/scenario_runner_test.py`.
