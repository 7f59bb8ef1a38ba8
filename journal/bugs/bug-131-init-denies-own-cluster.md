# Bug 131: `init` exited with 1 for the cluster that it had created

**Found by** independent model-run testing of earlier leads.

**How it showed.** The lowest seed's replies were lost, and the others said that a cluster exists.

**Cause.** Only the lowest seed knows which request has created the cluster.

**Fix.** "Exists" from a seed that knew no cluster earlier in the same run is not final. The command waits for the lowest seed.

**Other options.** Storing the request id in the cluster's record would change a stored format for one message.

**Cost.** If that seed stays silent, the command exits with 2 at its timeout, and names the cluster.

**Test.** `LostCreationReplyTest`.
