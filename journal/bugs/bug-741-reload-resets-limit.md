# A repeated import after a restore reset a lowered limit

**Found by** independent, model-run testing.

**Symptom.** A limit was lowered from the file's 100,000 to 2,000 before a backup. After the restore, the day's import was repeated with `--overwrite`, as the manual says, and the book granted 50,000.

**Cause.** Since [O41](bug-o41-overwrite-keeps-cutoff.md), an accepted loss or a corrected cutoff loads a completed file again. That treated it as a new file, whose limits replace the cluster's.

**Fix.** Such a reload keeps a lower limit than the file's if the book's claim shows that this name has loaded the file's value before, and names those books. The claim is in the book's partition, so a book that has lost it gets the file's limit.

**Bug 823, which the first version caused.** It kept a higher limit too. But a claim belongs to a name, and a daily file can reuse one. A partition that opened from the previous day's replica had that day's claim and raised limit,
so 30 of 120 books kept 100,000 for 2,000. Only a lower limit is now kept: if that is stale, it refuses orders, and the output names the book. A limit that was raised must be raised again after a reload.

**Bug 821.** The same reload of an export reset a lowered gross limit from `FILE.limits.json`. No claim records those values, so a reload whose file differs there is refused. The message offers another name, or the removal of that file.

**Not changed.** The reload sets the file's mark prices, as every overwrite does. The restore's procedure publishes prices after the imports.

**Test.** `PositionCutoffTest.reloadOfCompletedNameKeepsOnlyLimitThatWasLoweredSince`; `ExportStateTest.reloadOfCompletedNameRefusesToResetGrossLimit`.
