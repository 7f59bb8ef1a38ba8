# Bug 51: after a kill during the logon, the next reset halted nothing

**Found by** independent model-run testing of the untried leads.

**How it showed.** With `ResetOnLogon=Y` and no grid, a bust after the Logon was lost.

**Cause.** The grid learned of a logon only after the venue had answered it.

**Fix.** `LogonMarker` writes a file before each Logon, and the next logon records what it finds. Writing to the grid first was
rejected: each unanswered attempt of a night would count as a logon, and the morning's reset would halt every book. See also
[N29](bug-new-stop-during-unanswered-logon.md).

**Cost.** One synced write for each logon attempt, and a further file in the store.

**Test.** `GatewayResetTest.haltsAfterResetThatFollowsUnrecordedLogon`, `GatewayResetTest.unansweredLogonsBeforeResetHaltNothing`.
