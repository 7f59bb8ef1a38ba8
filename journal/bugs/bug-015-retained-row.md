# Bug 15: a retained row wrote to another routing key

**Found by** independent model-run reproduction of the documented limits (K15).

**How it showed.** A processor kept a row of routing key 0. Exactly 31 calls later, a write to it was applied, under routing key
1.

**Cause.** Handles came from a ring of 31, or 1,021 for listeners, and a kept handle was valid again on its next turn.

**Fix.** A processor's context, arguments, result and rows, and a listener's rows, are new objects for each call. A `Completion`
kept its ring at first, and now [belongs to the caller](../decisions/caller-owned-completion.md).

**Other options.** Within `poll(handler)`, no fix keeps both promises. `UpdateSession` promises not to allocate, so it has finitely many
handles and must pass one of them again. From then on, the kept reference and the new one are the same object, and no check can
tell their uses apart. A longer ring only moves the distance.

**Cost.** A call allocates three small objects, and one for each row, on the agent's thread. A listener allocates one for each
change.

**Test.** `SharedObjectTest.rowThatProcessorHasKeptThrowsAfterAnyNumberOfCalls`;
`CompletionTest.retainedCompletionKeepsItsUpdate`.
