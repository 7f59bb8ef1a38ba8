# An order that is submitted during the Logon overtakes the check after a reset

- **Found by:** independent model-run testing of the clients and the gateway, at `1aea36e`.
- **Symptom:** With `ResetOnLogon=Y`, a reset discarded a bust, and an order 1 ms after the venue's Logon passed the limit.
- **Cause:** The Logon's number is counted, which ends `OrderTracker.awaitReports`, before `onLogon` marks the check as due.
- **State:** Open, without a test. No fix has been tried. Keep `ResetOnLogon` off.
