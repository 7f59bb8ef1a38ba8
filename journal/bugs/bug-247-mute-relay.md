# A relay that cannot send stays the relay

- **State:** Open.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** With its outbound packets dropped, its sibling's partitions took no updates from other hosts, and nothing failed over.
- **Cause:** The sibling forwards its heartbeats, so it counts as reachable. Leases use the owner's own socket.
- **Direction:** Not attempted. A primary whose frames most hosts lack should be replaced.
- **Test:** `OpenOutagesTest.ownerServesBesideRelayThatCannotSend` is expected to fail.
