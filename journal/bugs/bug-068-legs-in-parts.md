# Bug 68: legs that filled in parts released a spread early

**Found by** independent model-run testing of the untried leads.

**How it showed.** A second summary reserved nothing before its legs.

**Cause.** Reports were counted, whichever leg they were for.

**Fix.** `SpreadLegs` keeps a count and a quantity for each leg. The ratio is that of the leg's order quantity to the spread's.

**Cost.** One row for each spread order. A leg with a ratio below 1 that repeats the spread's totals keeps it reserved until
`ACCEPT_ORDER_QUANTITY`.

**Test.** `GatewayIdentityTest.spreadStaysReservedAfterLegsInParts`.
