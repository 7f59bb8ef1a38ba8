# Bug 41: after the upgrade, a halt of all books halted none

**Found by** independent model-run testing of the untried leads.

**How it showed.** A `SequenceReset` logged an empty list of books, and the previous day's book granted orders.

**Cause.** f4c13b4 recorded no books for a session.

**Fix.** At its first start on a store, the gateway adds the books of the stored orders. A book that the old gateway traded only before
the store's last reset, or only through foreign orders, joins at its next report or order: the gateway cannot scan the trades, which it
does not copy.

**Cost.** One read of the whole message store.

**Test.** `GatewayUpgradeTest.haltsBooksOfStoreWithoutSessionRow`.
