# With the link between two backups cut, a primary's crash stopped its partitions

- **Found by:** independent model-run testing of the core.
- **Symptom:** The partitions stayed unavailable for the 45 s observed, and `status` advised `accept-loss`. With four hosts and one cut link,
  `close` on a third host also ran into its timeout, and with three hosts a restarted cluster stayed closed.
- **Cause:** The new primary needs the other backup's reply to its fence, and both went only from socket to socket. A leave waited for every
  replica of the target, also for one that the primary cannot reach.
- **Fix:** A repeated fence and its reply also take the route, which has a detour. A leave does not wait for a running member that the primary
  cannot reach, if the others can commit. Otherwise a leaving primary first makes a backup the primary, which may reach that member.
- **Cost:** Two more short messages for each repeated fence. After such a leave, a partition has no spare backup until the link is repaired.
- **Test:** `CutLinkTest.failoverCompletesAlthoughLinkBetweenBackupsIsCut` and `leaveCompletesAlthoughLinkBetweenTwoOfThreeOtherHostsIsCut`,
  `endOfCutLinkLeavesClusterOfThreeHosts` and `threeHostsRestartAlthoughOneLinkIsCut`.
