# In some two-hop layouts, one cut link had no detour

- **Found by:** independent model-run testing of the core.
- **Symptom:** With 18 hosts and one link cut, its two hosts timed out on each other's partitions for as long as the cut lasted.
- **Cause:** A detour went only through a neighbour of both hosts. Two hosts that are alone in the last row have none.
- **Fix:** If no common neighbour is reachable, any neighbour forwards.
- **Rejected:** Doing that whenever no common neighbour reaches the target. Every host would then send a crashed host's frames through a third.
- **Cost:** One host does that until a crashed host is removed.
- **Test:** `CutLinkTest.everyLinkOfTwoHopLayoutHasDetour`.
