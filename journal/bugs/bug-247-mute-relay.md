# A relay that cannot send stayed the relay

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** With its outbound packets dropped, its sibling's partitions took no updates from other hosts, and nothing failed over.
- **Cause:** Any packet that arrived counted as proof that the relay was connected. The sibling forwards its heartbeats, so the coordinator saw it as up, and leases use the owner's own socket.
- **Fix:** Only a newer [acknowledgement](../decisions/late-forwarders.md) of its own packets proves it, so a sibling takes over after about 50 ms. Independently, a primary whose frames most hosts lack loses its role.
- **Test:** `ReroutingTest.siblingReplacesRelayThatCannotSendOnceAndYieldsAfterwards` and `OpenOutagesTest.ownerServesBesideRelayThatCannotSend`. In the tester's script, no update failed, and reads were stale for up to 109 ms.
