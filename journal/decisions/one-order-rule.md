# One order rule

**Problem.** The owner, `CHECK_ORDER`, the parents' sums and an allowance each had their own copy of a part of the rules. They had diverged in bugs 206, 209, 210 and 280, and no test compared them.
Six conditions of the local check could be removed together without failing a test.

**Choice.** `OrderLimits` has each comparison once. The local check cannot call the owner's whole function: it has no price levels, and may allocate nothing. It shares the functions of an order's terms
and of a scope's headroom, and charges each order in full.

## The property test

`OrderRulePropertyTest` runs the real checkers and processors on an in-memory cluster, against `ExactFirm`, which recomputes every worst case from all orders. A holder's thread runs only when the test advances its clock.
So a holder can stall or die with unrecorded orders at any step, which on real processes needs a kill within 5 ms. 12 seeds of 400 steps take 7 s.

| Fix removed | Seeds of 12 that fail, first generator | Final generator |
| --- | --- | --- |
| 202 | 7 | Not repeated |
| 203 | 12 | Not repeated |
| 206 | 0 | 1 |
| 207 | 1 | 2 |
| 209 | 0 | 6 |
| 210 | 7 | Not repeated |

The first generator missed 206, because the owner rarely checked a closing order just after a holder had stalled. It missed 209, because a quantity near the end of the range was worth more than any allowance.
The final one sizes closing orders by the recorded ones, checks orders after each stall, and has a cheaper token.

300 seeds found no further bug. Independent, model-run testing found bugs 371, 372 and 379, which the generator does not reach or its model does not judge: every spread there is worth less than its legs
and is filled by reports, and any refusal is accepted while an allowance is held.

## The six conditions

`AllowanceCheckTest` has one test for each. Removing one condition at a time failed its own test, and no other of that class.

The first test of a record's time passed without its fix: `assertEquals` with two longs and a tolerance compares floats, whose precision at a Unix time is two minutes.
