# Bug 421: a logon during a slow disconnection left the session stuck

**Found by.** The test of [bug 420](bug-420-pause-ends-healthy-session.md), which on the old code twice never ended. Its gateway is a separate process.

**Symptom.** The venue had accepted a logon, and the gateway answered nothing for minutes. It could cancel no order, and its books stayed suspended. In other runs it sent three logons.

**Cause.** QuickFIX/J calls `onLogout`, and clears the session's logon state afterwards. That callback writes the suspension, which takes seconds if the grid is slow. If the heartbeat check had disconnected, on its own thread,
a new connection logged on meanwhile, and then lost its state. The heartbeat check ignores a session that is not logged on. The first guess was a deadlock, but a thread dump showed every thread idle.

**Fix.** `canLogon` is false while a disconnection runs. Writing the suspension on another thread was rejected: a late write would suspend the books after the next statement.

**Cost.** While the grid is unavailable, a logon waits for up to `update_timeout`.

**Test.** `GatewaySuspensionTest.logsOnOnceAfterDisconnectionThatWaitsForGrid`.
