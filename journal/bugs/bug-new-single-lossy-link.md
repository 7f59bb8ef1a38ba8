# N58: one link that dropped long packets failed the updates between its hosts

- **Found by:** a model-run search for the mistake of [N17](bug-new-degraded-forwarder.md) elsewhere, in the simulator.
- **Symptom:** With direct fan-out, the long updates between the two hosts of that link failed.
- **Cause:** `Router` avoided a lossy link only on the way to a forwarder. It used a direct link as long as the small heartbeats passed.
- **Fix:** A direct link gets a detour if it is the other host's only lossy link, and few of the sender's links are lossy. With more, the
  cause is a host or an overload, which detours would worsen. Commit `171161a`.
- **Cost:** The messages between those hosts take two hops until 5 s after the last loss.
- **Test:** `DegradedHostTest.longUpdatesBypassSingleLinkWithSmallMtu`.
