# Every cluster state was sent again, twice for each member

- **State:** Fixed.
- **Found by:** the counters of a run on 60 virtual machines: 39,093 `cluster_state_repairs` for 68 states.
- **Cause:** A heartbeat's reply travels directly, and names a version whose broadcast is still on its way. The member then asked for the complete state, and each further reply made it
  ask again after 2 ms. While a request was unanswered, the next also went to other members.
- **Fix:** From 50 members on, a member awaits the broadcast for half the heartbeat interval's excess over 40 ms: 76 ms at 240. A notice that follows a lost broadcast still makes it ask at once. Requests repeat after 10 ms.
- **Test:** `JoinTest.largeClusterAwaitsBroadcastThatHeartbeatRepliesOvertake` had 240 repairs without the fix, and allows 19.
