# Bug 79: a damaged ring header dropped updates

**Found by.** Independent model-run reproduction of the limits that the manual admitted (K2).

**Symptom.** After a kill, the rings' tail positions were lowered. An acknowledged 4 read 1, and nothing was reported.

**Cause.** The tail position has no checksum, and recovery stopped there.

**Fix.** Recovery reads on while the ring's records are valid. A ring that ends before the segments do counts as missing.

**Rejected and failed attempts.** A checksum of the header would need a second store per record, which a kill can separate from
the first.

**Cost.** None.

**Test.** `DamagedLogTest.loweredTailPositionOfRingDropsNoEntry`.
