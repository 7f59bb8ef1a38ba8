# A voter's restart waits for a third voter behind a narrow link (partly fixed)

- **Found by:** independent model-run retesting of [N137](bug-new-degraded-host-never-regains-vote.md), on real processes.
- **Symptom:** One of three hosts had a link of 1 Mbit/s. Another host's restart stopped updates for 10 to 16 s, in 4 of 4 runs. Nothing was lost.
  `b2d5a27` was as slow while that host had its vote, and took 3 to 5 s once it had lost it.
- **Cause, by reading:** After a restart the quorum is all three voters, so the election and each commit need the saturated link.
- **Cause, traced:** The simulation had passed by luck. In other seeds, snapshot chunks of 45 KB blocked the link for 360 ms each, and candidates
  and leaders gave up before the third voter's answer arrived.
- **Fix:** A candidate or a leader that has a majority waits 1.5 s for the rest of a restart quorum. Leaving that host without a vote is N137, whose outage lasts until a crashed host returns.
- **Test:** `DegradedHostTest.voterRestartsQuicklyBesideLinkOfOneMegabit`; 40 seeds passed. On three idle real processes with 1 Mbit/s each way and a queue of
  100 ms, two restarts were ready after 2.5 and 3.2 s, including the start of the JVM.
- **What remains:** With a queue of 560 ms each way, one restart took 17 s, and two had not ended after 30 s, on cores that other work disturbed.
  The idle frames and heartbeats alone exceed that link, which lost 70% of its packets: no sender slows down for a congested host.
  `SlowHostTest.voterRestartsQuicklyBesideNarrowLinkWithLongQueue` is expected to fail: 5 of 16 simulated restarts took 5.2 to 18.6 s.
- **Untried lead:** With 20% loss on that link, such a restart left 19 partitions inactive until its repair, in 1 of 4 cases.
