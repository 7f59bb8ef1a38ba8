# Bug 143: the `init` line of the getting-started page failed on one machine

**Found by** independent model-run testing of the process's environment.

**How it showed.** It exited with 2: "cluster_secret length=0".

**Cause.** The line copies an unset variable, which makes an empty one.

**Fix.** An empty variable counts as unset for every command, as it did for `run`. Without a secret, only loopback is allowed.

**Cost.** None.

**Test.** `EnvironmentTest.emptySecretVariableCountsAsUnset`.
