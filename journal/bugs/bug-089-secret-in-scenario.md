# Bug 89: a secret in a scenario was printed, and copied to a report

**Found by** independent model-run testing of the limits and guards.

**How it showed.** `validate` printed a `cluster_secret` from the `grid` map, and `run` wrote it to `report.html`, with mode 0644.

**Cause.** Only the operator's commands refused that setting.

**Fix.** Scenarios and `run --set` use the same check.

**Cost.** Such scenarios must take the secret from `STATEGRID_CLUSTER_SECRET`.

**Test.** `RunCommandTest.refusesSecretInScenarioWithoutPrintingIt`, `exitsWithTwoAndNamesTheCause`.
