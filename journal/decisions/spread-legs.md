# Reserving a spread's legs

**Problem.** An order had one instrument. So a spread counted at its own price, 5,000 for legs of 2,500,000 each: it passed every gross and position limit ([bug 203](../bugs/bug-203-spread-passes-leg-limits.md)),
and its first leg freed its desk's headroom ([bug 202](../bugs/bug-202-order-between-spread-legs.md)).

## Where the legs come from

| Option | Result |
| --- | --- |
| In the instrument's terms | Terms never change, so no registered spread could get them, and an id without a name has none. Not built. |
| Learn them from the first fill | The first order is the unchecked one, and may be the large one. Not built. |
| **The order declares them** | Works for any instrument. A program that declares none is covered by a halt. |

They are a string of `INSTRUMENT=QUANTITY` pairs. A `byte[]` would have ended the record's value equality, and `stategrid call` could not have written it.
They are totals, not ratios, so that a ratio of 2:3 needs no fraction. Each later quantity is scaled and rounded up.

## What is held

| Option | Result |
| --- | --- |
| A parent refuses while any of its books is unreconciled | One suspended source stops the firm. Not built. |
| A fixed amount for each half-booked order | A tick between the legs, which can be 25 s apart after a crash, makes it too small. Not built. |
| **Price levels in the legs' instruments** | Every sum, position limit and tick already handles them. No reader changed. |

One formula covers both bugs: the declared quantity that is still open, less what is booked of an incomplete trade. If that is negative, as for an undeclared leg, it is reserved on the opposite side.
What the levels contain is stored in a row of its own, so a report that restarts an order's state cannot leak it.

Legs that precede their summary count twice until it arrives. That errs on the safe side, and needs no knowledge of the venue's order of reports.

Declared legs also decide when a trade is complete. Without them, a leg whose report has no total counted as complete after the first of its executions.

## The halt

It is decided when a trade is complete. After one leg of a calendar spread, the book is past almost any net limit, and a roll is past its gross limit if the opening leg comes first.

## Wrong guesses

- **Halting for every undeclared leg past a limit.** Three of eight seeds of `LedgerFaultTest` then never resumed: its other traders' spreads pass the limits, as their outright orders do. The halt is for an order that the book has granted.
- **Releasing a leg's bust with the order's other summaries.** A statement skips an order that has had a live report since its start, so the hold would have stayed until the next day. A statement now settles it in any case.
- **Looking up each open order's legs in a statement.** `TradingRulesTest` has 10,000 orders, and one update may access 4,096 rows. It lists the legs' table instead.
