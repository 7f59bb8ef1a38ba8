# Bug 94: with one link cut, copies are never repaired

- **Found by:** independent model-run testing of reads, of recorded histories and of the environment.
- **Symptom:** frames and updates took a detour, but a copy with a gap stayed stale until the link returned. Joins hung,
  and a subscription missed changes while `hasAllSnapshots` was true.
- **Cause:** fetches and their responses went only from socket to socket. The upper bound of a clock came only from the
  heads of direct packets, so a repaired copy could not have proven its freshness either.
- **Fix:** after two unanswered requests, a follower alternates between the direct path and the route of the frames, and
  keeps the one that answered. The server answers on the request's path. Relays exchange clock samples over the detour.
  A copy that has missed changes for 3 s, for whatever reason, signals an overflow and is reported as `COPY_BEHIND`.
- **Not chosen:** routing by the transport's link state. Only the relay knows it, and it says nothing about a firewall
  rule that blocks the port of one other process.
- **Cost:** a field in `FETCH` and its responses, and a frame kind. The first repair during a cut takes two retry timeouts
  longer. Routed responses are not shared by the processes of a host.
- **Test:** `CutLinkTest`.
