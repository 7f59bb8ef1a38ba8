# The HTTP reader served every local user of a cluster with a secret

- **Found by:** independent, model-run testing.
- **Symptom:** With `--http-address 8080`, any user of the host read all tables without the secret.
- **Cause:** Only an address other than loopback needed a token.
- **Fix:** A member with a cluster secret refuses `--http-address` without `--http-token-file`. A generated token would have needed a file that the operator must find, and the secret itself must not travel in a header.
- **Cost:** Such members need the option after the upgrade. The token is still sent unencrypted.
- **Test:** `ReadAccessTest.requiresTheTokenIfItHasOne`.
