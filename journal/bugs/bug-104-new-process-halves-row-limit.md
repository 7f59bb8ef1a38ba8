# Bug 104: a process without rows halved its neighbor's row limit

**Found by** independent model-run testing of earlier leads.

**How it showed.** Beside an owner at 65% of its limit, 1,467 trades were rejected. A member without replicas at 78% ended as
`FAILED`.

**Cause.** The default limit was the host's half divided by the number of members, whatever they held.

**Fix.** A host's members tell each other their row bytes. Each has what it uses and an equal part of the rest, so the limits
still sum to half of the host. If the rows exceed that by half, only the newest members without replicas end.

**Other options.** Leaving out members that copy no table would need a new field in the cluster state, and would miss a process
that copies one small table.

**Cost.** One message of 9 bytes to each other member of the host, up to ten times a second. The default limit now moves with the
neighbors' rows.

**Test.** `RowMemoryTest.processWithoutRowsLeavesNeighborWhatItUses`.
