# After set-retention, a member served no replicas-only table

- **Found by:** independent, model-run testing.
- **Symptom:** Each such query ended with status 503 after 30 s, until the member restarted.
- **Cause:** Its temporary member declared the serving member's tables with their old retention, and was refused.
- **Fix:** It declares no table, and awaits its admission, so a refusal is reported as one.
- **Cost:** None.
- **Test:** `EnvironmentTest.memberServesReplicasOnlyTableAfterChangeOfRetention`.
