# A member could not join while its link to the coordinator dropped long packets

**Found by** independent model-run testing of the core.

**How it showed.** The coordinator admitted the process, but `Grid.join` did not return in four of five tries of 20 s.

**Cause.** A member asked others for the state only if its heartbeat was unanswered. The short reply always arrived, and the long state
never did.

**Fix.** A member that has asked for a known version for 250 ms also sends its heartbeats to other members, which answer with the state.

**Other options.** The route does not help: a process that has not been admitted has no peers, so nothing has measured that link.

**Cost.** While a state is that late, up to four more heartbeats for each, and as many copies of the state.

**Test.** `CoordinatorLinkTest.memberJoinsAlthoughItsLinkToCoordinatorDropsLongPackets`.
With real processes, five joins took 2.0 to 5.7 s, against about 1 s without the fault.
