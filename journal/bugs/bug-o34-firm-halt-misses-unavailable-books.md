# The firm's halt missed the unlisted books of an unavailable partition

**Found by** the project's own list of known issues; independent, model-run testing ranked it as a wrong answer.

**Symptom.** The command exited with 2, and those books granted `RESERVE_ORDER` from their partition's return until somebody repeated it.

**Cause.** The halt reached a book only as an update of that book.

**Fix.** [The firm's guard](../decisions/firm-guard.md) is part of the cluster state, which appoints the partition's next primary.
A primary that keeps its backups but is cut off from the coordinator learns it only when they reconnect; no message can reach it earlier. So the command still exits with 2, and names the partition.

No fix exists while partitions serve without a coordinator. That primary cannot tell this case from a dead coordinator and no halt, so it would have to refuse in both: the loss of the voters would then stop every unlisted book.
A listed book is not affected, because its checker reads the firm's partition for each order.

**Cost.** A firm's halt also commits one change of the cluster state, and probes each partition once.

**Test.** `OutageCommandsTest.firmHaltBindsBookWhosePartitionReturns`; `FirmControlsTest.firmHaltBindsUnavailableBookWithoutRepetition`. `firmHaltBindsBookWhosePrimaryIsCutOff` is expected to fail.
