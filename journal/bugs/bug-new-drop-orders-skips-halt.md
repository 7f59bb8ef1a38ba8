# `--drop-orders-and-executions` could not halt an existing book

**Found by** independent model-run testing of the operator's commands.

**How it showed.** It was refused because of the halt that it had to set. The advice was to ignore all state columns, which loaded
the file without a halt: 18,000 against 10,000.

**Cause.** Only a book that the import created could be halted.

**Fix.** The import halts existing books first. The advice names only the three columns that it concerns.

**Cost.** None.

**Test.** `RepeatedImportTest.exportHaltsBookOfStandbyThatHasTraded`.
