# A sibling's pause makes a private copy stale

- **State:** Open.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** Each pause of the host's relay refused the private member's reads for 75 to 128 ms. No answer was wrong.
- **Cause:** Its frames pass through the relay.
- **Tried and reverted:** A member with `local_copy=private` preceded its siblings in the election of the relay. The script's longest refusals fell from 66 to 135 ms to at most 2.7 ms. It did not help a second such member of a host.
- **Bug 610, which that caused:** The same testing paused that member for 180 ms of each second. A sibling with the shared copy had 18% stale reads, and its puts took up to 195 ms. In 2 of 2 runs the host was declared slow, and its healthy owner lost every primary role.
  Release 0.4 had 0.1 to 0.3% and at most 25 ms, and kept the primaries. The member took the relay's role back after each pause, and its own pauses raised its timeout to 200 ms. Unlike a copy's writer, it had no history of pauses and no handover.
  The wrong guess was that the relay's timeout kept this cost small. An outage of the whole host is worse than one stale copy, so the change was reverted.
- **A second cause of 610:** After the revert the sibling's reads were fresh, but the owner still lost its primaries in 3 of 3 runs. Since 95e2ed4a, the writer of any copy reported its late frames as stalls of its host.
  A non-owner with a private copy delays no other process, and no longer reports them. Its host is still judged by its owners and by the writer of its shared copy.
  In 3 of 3 runs the owner now keeps its primaries, and during the pauses the sibling has at most 0.2% stale reads and puts of at most 41 ms.
- **Not built:** A host instance for each private member, to which primaries send directly. The fan-out counts instances: by `TickPolicy`'s rule, 21 such members would move a cluster of 60 hosts and 240 members to two hops, and 24 on 6 hosts would get them too.
  A forwarder's pause would then make the same copies stale, and all others with them. As leaves of the layout, 240 private members would all exchange packets in each tick.
  Such a member would also no longer remove a crashed sibling's files (bug 291).
- **Rejected by reading:** Preferring the private member as the relay only until its first pause. That pause would still make the host's shared copy stale, as in 610. Whichever process is the relay, its pause stops the other's frames
  until the election's timeout. Both copies stay fresh only with two paths into the host, which is the option above.
- **Test:** `OpenOutagesTest.privateCopyStaysFreshWhileSiblingPauses` is expected to fail. `sharedCopyStaysFreshWhileSiblingWithPrivateCopyPauses` fails with the reverted change, and `ownerKeepsPrimariesWhileClientWithPrivateCopyPauses` with the second cause.
