# Bug 242: `tryReserve` accepts orders after an accepted loss

**Found by** a model-run review of the design.

**How it showed.** By reading, and then on seven real members: after a loss in another book's partition, an allowance accepted orders for up to 2 s, on sums of rolled-back books.

**Cause.** The check compared the loss epoch of the firm's head with that of its owner's last reply. Both stay old until the next renewal, or until some call halts the firm.

**Fix.** It also compares the reply's with `Grid.getLossEpoch`, which changes with the same cluster state that reopens the lost partitions.

**Cost.** One volatile read for each check, and one public method.

**Test.** `AllowanceCheckTest.acceptedLossStopsAllowanceBeforeItsNextReport`; `OutageCasesTest.everyMemberLearnsLossEpoch`.
