# An original that started while its copy read the ring lost that ring

**Found by.** A lead from independent model-run testing of the operator's tools; reproduced by its test.

**Symptom.** The original's replicas were incomplete.

**Cause.** A locked ring counted as missing, because the holder is usually the running original.

**Fix.** If the header names this directory, the start waits up to a minute for the lock, and is then refused.

**Cost.** None.

**Test.** `LostFilesTest.originalWaitsWhileCopyReadsItsRing`.
