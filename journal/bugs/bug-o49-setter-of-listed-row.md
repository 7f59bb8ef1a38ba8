# A setter on a row of `forEachRow` wrote nothing

- **Found by:** independent, model-run review of the manual.
- **How it showed:** The update was `APPLIED` without the change. The manual said so.
- **Cause:** The rows are copies.
- **Fix:** They are read-only, so the update is `REJECTED` with the remedy.
- **Cost:** A processor that used such a copy as scratch space must copy its record instead.
- **Rejected:** Writing through. A processor may keep the rows, and each accessed row counts towards the limits of its update, so a listing of many rows would fail.
- **Test:** `ListedRowTest`.
