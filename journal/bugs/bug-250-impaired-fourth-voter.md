# With four voters, a failed disk or a wrong MTU cost the tolerance of one crash

**Found by** independent, model-run testing of release 0.4.

**Symptom.** One of four voters had `EIO`, and its replicas had moved. After the crash of another, no failover happened, and a third of the partitions stayed unavailable.

**Cause.** A group of four was filled up with its impaired voter, so a quorum needed all three others.

**Fix.** A voter that runs but is impaired is dropped if three healthy ones remain. An absent one is kept for the 5 s until its removal, as before.

**Cost.** A group of three needs all its voters after a restart of one, as any cluster of four hosts does.

**Test.** `VoterPlacementTest.groupOfFourDropsStalledVoterAndToleratesCrash`.
