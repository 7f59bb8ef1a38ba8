# Bug 17: the version of an absent or refused row ordered nothing

**Found by** independent model-run testing of the limits, and of earlier leads.

**How it showed.** A process deleted a row, read it as absent and sent a token with its version, 0. The receiver's `awaitVersion`
returned at once, and it read the deleted row.

**Cause.** A copy keeps no version for an absent row, and a refused read also left 0.

**Fix.** `getVersion` throws after a refused read. A wait for version 0 lasts `max_staleness` + `max_read_lead`. By the two
bounds, later reads then include all that any process had read before the call.

**Other options.** Throwing for an absent row, or returning the partition's version, would break every compare-and-set that
expects 0 for a row that does not exist yet.

**Cost.** Such a wait takes 1 ms by default, and returns false if that sum exceeds `read_timeout`.

**Test.** `SimulatedListenerTest.tokenOfAbsentRowWaitsUntilCopyWithoutTheDeleteIsStale`,
`ValueBufferTest.refusedReadHasNoVersion`.
