# A coordinator that could not send a long state stayed in office

**Found by** independent model-run testing of the core.

**How it showed.** With a cluster state above 64 KiB and a wrong MTU on the coordinator's host, no role moved, and updates to that
host's partitions failed for the 30 s observed.

**Cause.** A long proposal is accompanied by short heartbeats. They prevented an election, and their negative replies counted as a
quorum. Nothing limited the age of a proposal.

**Fix.** A leader resigns if no quorum has received its proposal within 3 s. A slow sync does not count, because a voter confirms
the receipt before it.

**Cost.** If no voter can send the state within 3 s, the coordinator changes that often. Received fragments are kept.

**Test.** `CoordinatorLinkTest.rolesLeaveCoordinatorThatCannotSendLongState`.
