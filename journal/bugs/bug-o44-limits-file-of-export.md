# O44: an import ignored the limits and halts of an export

**Found by.** The manual and the journal admitted it; independent, model-run testing listed it as a wrong answer.

**Symptom.** A desk that had any limit kept its own, and a book that had any other limit got none of the file's. An earlier `FILE.limits.json` passed for that of an export after a desk's halt.

**Cause.** The file was applied only to books without other limits, and never compared. A desk's halt changed nothing in the position file, to whose checksum the limits file is bound.

**Fix.** The import compares each limit, halt and desk before it loads anything. It adds what is missing, and refuses a difference without `--overwrite`. The column `limits_checksum` makes the position files differ.

**Cost.** One more column in an export with other limits. A halt that was resumed between an export and its import is set again.

**Test.** `ControlCommandsTest.importOfExportComparesAndOverwritesLimitsOfDesk`, `limitsFileOfExportBeforeHaltOfDeskResumesNoBook`.
