# Bug 153: after `set-retention` of `risk.closed_orders`, every member was refused

**Found by** independent model-run testing of the operator's commands.

**How it showed.** The change was accepted, and no member could join at the next start.

**Cause.** That table's retention is a constant of the risk model, and a member must declare the retention in force.

**Fix.** The command refuses a retention that the risk model cannot declare for that table. `set-retention 7d` stays possible, and
repairs a cluster that is still running.

**Cost.** None.

**Test.** `CatalogCommandTest.memberJoinsOnlyWithTheRetentionInForce`.
