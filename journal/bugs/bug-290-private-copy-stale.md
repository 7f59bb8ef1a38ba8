# A sibling's pause makes a private copy stale

- **State:** Open.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** Each pause of the host's relay refused the private member's reads for 75 to 128 ms. No answer was wrong.
- **Cause:** Its frames pass through the relay.
- **Direction:** Not attempted. Primaries would have to send to such a member directly.
- **Test:** `OpenOutagesTest.privateCopyStaysFreshWhileSiblingPauses` is expected to fail.
