# A sibling's pause makes a private copy stale

- **State:** Fixed for one member with a private copy on a host. Open for several.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** Each pause of the host's relay refused the private member's reads for 66 to 135 ms. No answer was wrong.
- **Cause:** Its frames pass through the relay, which was the writer of the shared copy.
- **Fix:** A member with `local_copy=private` precedes its other siblings in the election of the relay, unless it is saturated, cut off or has just paused. The longest refusals in the script are now 0 to 2.7 ms.
- **Cost:** The readers of the shared copy now also wait for a pause of that member, until the relay's timeout. Their frames take one more step through a ring.
- **Not built:** A host instance for each private member, which would fix the rest. The fan-out counts instances: by `TickPolicy`'s rule, 21 such members would move a cluster of 60 hosts and 240 members to two hops, and 24 on 6 hosts would get them too.
  A forwarder's pause would then make the same copies stale, and all others with them. As leaves of the layout, 240 private members would all exchange packets in each tick.
  Such a member would also no longer remove a crashed sibling's files (bug 291).
- **Test:** `OpenOutagesTest.privateCopyStaysFreshWhileSiblingPauses`. `privateCopyStaysFreshWhileSiblingWithPrivateCopyPauses` is expected to fail.
