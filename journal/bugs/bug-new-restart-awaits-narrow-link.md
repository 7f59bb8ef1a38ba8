# A voter's restart waits for a third voter behind a narrow link (open)

- **Found by:** independent model-run retesting of [N137](bug-new-degraded-host-never-regains-vote.md), on real processes.
- **Symptom:** One of three hosts had a link of 1 Mbit/s. Another host's restart stopped updates for 10 to 16 s, in 4 of 4 runs. Nothing was lost.
  `b2d5a27` was as slow while that host had its vote, and took 3 to 5 s once it had lost it.
- **Cause, by reading:** After a restart the quorum is all three voters, so the election and each commit need the saturated link.
- **Fix:** None was tried. Leaving that host without a vote is N137, whose outage lasts until a crashed host returns.
- **Test:** `DegradedHostTest.voterRestartsQuicklyBesideLinkOfOneMegabit` was expected to fail. Since the [event-driven agent](../decisions/event-driven-agent.md), the restart takes 0.1 to 0.4 s in all 8 of its seeds,
  so the test now requires that. The cause remains, and real processes were not retested, so the bug counts as open.
- **Untried lead:** With 20% loss on that link, such a restart left 19 partitions inactive until its repair, in 1 of 4 cases.
