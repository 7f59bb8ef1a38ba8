# Two-hop routes kept unfit forwarders

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** A pausing host, a distant command, or two cut links of one host made healthy hosts' reads stale.
- **Cause:** Every admitted host forwarded, a recurring pause raised its own timeout, and a detour tried only common neighbours.
- **Fix:** [A forwarder is judged by its acknowledgements](../decisions/late-forwarders.md), a command is a leaf of the layout, and any host can be a detour.
- **Test:** `LateForwarderTest`, `OpenOutagesTest.twoCutLinksOfOneHostHaveDetours`, and the tester's three scripts.
