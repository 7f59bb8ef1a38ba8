# One book with 64 halts aborted the firm's halt

**Found by** independent, model-run testing of release 0.4.

**Symptom.** `halt --firm` exited with 2, and 145 of 300 books outside the hierarchy still granted orders.

**Cause.** The full book threw an `IllegalArgumentException`, which cancelled the tasks of the other partitions.

**Fix.** A full book takes no copy, and [the firm's guard](../decisions/firm-guard.md) binds it, also after its own halts end. Exempting the copies from the count would overflow the row's 16 KiB.
`PartitionSweep` runs every partition to its end before it reports any failure. It also replaces a window of 32 tasks, in which one unavailable partition delayed those behind it.

**Cost.** A book's own halt may no longer start with `firm: `.

**Test.** `FirmControlsTest.firmHaltBindsBookWithMostHaltsAndAllOthers`.
