# `allowances --revoke` stopped at the first unavailable book

**Found by** independent, model-run testing of release 0.4.

**Symptom.** After 30 s the command exited with 2, and an allowance in an available book kept accepting orders. `limits` and `orders` showed nothing during the same outage.

**Cause.** Each command read its books in turn, and the first exception ended it.

**Fix.** The three commands handle each partition independently (`PartitionSweep`), print what they reach, and name the rest. `limits` shows a parent's limits and halts with `unknown` worst cases.
A refused release no longer stops the other releases. Without a scope, `allowances` also covers the books that were removed from the hierarchy.

**Cost.** None.

**Test.** `OutageCommandsTest.commandsServeAvailableBooksAndNameTheRest`.
