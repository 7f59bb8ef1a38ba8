# A host that woke from a pause took all its links for cut

- **Found by:** `LateForwarderTest.pausesOfOneHostChangeNoRouteFromOrToIt`, when it was written.
- **How it showed:** For 2 ms after a pause, the host sent everything over detours. It also reported its links as cut, so other hosts changed their routes.
- **Cause:** The packets that had waited in its socket said that their senders did not hear it, which was true only because it had sent nothing.
- **Fix:** That flag counts only while a packet has been unacknowledged for 12 ms.
- **Test:** That one.
