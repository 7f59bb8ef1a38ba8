# Reports after a Logon were lost if the venue reset at each logon

**Found by** independent model-run testing of the clients.

**How it showed.** A bust that followed the first Logon of the day was never booked, and nothing halted.

**Cause.** QuickFIX/J refused that Logon as too low, and the venue discarded the bust at the next one.

**Fix.** The gateway expects number 1 as soon as such a Logon arrives, and stores that only after the grid has the reset. Halting at
the second Logon was rejected, because such a venue would halt the books each morning.

**Cost.** None.

**Test.** `GatewayResetTest.booksFillAfterLogonOfVenueThatResetsAtEachOne`.
