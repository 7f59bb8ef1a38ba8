# O39: importing an export renewed its marks

**Found by.** The manual and the journal admitted it; independent, model-run testing listed it as a wrong answer.

**Symptom.** A dead feed's price stayed valid for up to twice `max_mark_age`, and for ever if the step was repeated in time. FX rates were renewed too.

**Cause.** The import took an export's prices for news.

**Fix.** An export never renews an equal stored mark or rate. `FILE.marks.json` carries the time of each book's oldest valid mark and of each rate to another cluster.
A column was rejected: two exports of the same values would differ, and operators compare them. The file's modification time was rejected: it says nothing about a mark's age at the export.

**Cost.** In another cluster, all marks of a book are as old as its oldest until their next tick. Without that file, as for the exports of earlier releases, they count as new there.

**Test.** `ExportStateTest.importOfExportKeepsAgeOfMarkAndRate`.
