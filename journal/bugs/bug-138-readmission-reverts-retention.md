# Bug 138: a readmission reverted `set-retention`

- **Found by:** independent model-run reproduction of the documented limits (K22).
- **Symptom:** Three owners restarted with a longer retention while two that declare the shorter one were being readmitted. The
  catalog took the longer one.
- **Cause:** A setting changes if no voter or owner conflicts with it, and a readmission is not checked against retentions.
- **Fix:** No setting changes while a voter or owner asks for readmission.
- **Cost:** None.
- **Test:** `CatalogAdmissionTest.restartDoesNotLengthenRetentionAgainstOwnersThatAreReadmitted`.
