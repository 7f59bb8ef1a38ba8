# Bug 130: commands failed if the lowest seed had no route

**Found by** independent model-run testing of the process's environment.

**How it showed.** `status` exited with 2, "cannot reach seed", while two other seeds ran.

**Cause.** The command chose its local address from the lowest seed alone.

**Fix.** It takes the local address from which the most seeds can be reached.

**Cost.** A few more `connect` calls, which send nothing.

**Test.** `SeedConnectionTest.skipsLowestSeedIfItHasNoRoute`.
