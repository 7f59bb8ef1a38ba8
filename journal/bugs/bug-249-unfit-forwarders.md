# Two-hop routes keep unfit forwarders

- **State:** Open.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** A pausing host, a distant command, or two cut links of one host made healthy hosts' reads stale.
- **Cause:** Every admitted host forwards, a recurring pause raises its own timeout, and a detour tries only common neighbours.
- **Direction:** Not attempted.
- **Test:** `OpenOutagesTest.twoCutLinksOfOneHostHaveDetours` is expected to fail. It covers the cut links only.
