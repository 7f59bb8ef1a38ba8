# K12: an old directory of the primary was trusted over its backup

**Found by.** The manual admitted it; a simulated case reproduced it.

**Symptom.** With `required_backups=0`, all members were killed, and the primary restarted on an old copy. 49 of 50 updates were
lost, although its backup ran and had them.

**Cause.** The restarted primary fenced the old set alone, and adopted the best log before any other reply had arrived.

**Fix.** It first waits for the replies of the replicas that run. What remains follows from the setting: without a running backup,
or with a single voter, no member has the information.

**Why the rest has no fix.** With this setting, an update is acknowledged while only the primary's directory holds it. A restart on
a copy from before that update has the same inputs as a restart after a crash at the time of the copy, which must serve its rows.
A restart could wait for absent backups, which often have the update. But they need not have it, and that wait is what
`required_backups=1` provides.

**Cost.** One round trip in such a takeover, or the detection time of a backup that fails just then.

**Test.** `StorageFaultCasesTest.oldDirectoryOfPrimaryWithoutRequiredBackupsYieldsToItsBackups`.
