# N37: a shared setting changed without the owners that had not started yet

- **Found by:** a model-run review of the design.
- **Symptom:** Hosts that started with a wrong `durability` more than 3 s before the others made it the cluster's, and the correct
  hosts were refused.
- **Cause:** The wait for absent voters and owners ended after 3 s, although the manual promises a change only if all declare it.
- **Fix:** A shared setting waits for all of them. A longer retention, which loses nothing, still waits 3 s.
- **Cost:** After the loss of a host, the cluster must start once with the old value before a setting can change.
- **Test:** `CatalogAdmissionTest.settingDoesNotChangeWhileOwnerIsAbsent`.
