# Names, terms and one tick for all books

**Problem.** A book and an instrument were a `long`, a price had four places, and a value was quantity times price. In a trial as a new user, a broker's file gave 100,001
errors. The workaround, folding the multiplier into the mark, let a buy of 118M pass a limit of 3M, because fills carry the venue's price. A feed took 47 lines.

**Constraint.** Marks and fills are the main job, and positions are read 20M times a second. Programs and rows of three releases must keep their meaning.

## Where a book finds an instrument's terms

A processor sees one routing key, so it cannot read the firm's table. Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Terms in every call's arguments | Widens each mark and fill, and a released call has none. |
| Terms in the position row | 20 more bytes in each of 2M rows, for all users. |
| All terms in the id | No lookup at all. But currency, multiplier and decimal places leave about 4 bits for a tag, and a released program that hashes its tickers would hit the range with one id in 16. An FX rate needs a row anyway. |
| A side row for every named instrument | Prices need eight places by default, so a plain equity file would double its rows. |
| An FX rate for each book and currency | One update for each book and not each position, but every total, also the gross one, would need a subtotal for each currency. |
| Decimal places in the id, and a side row only for a multiplier or a foreign currency | Chosen. |

An id without a name costs one shift and one comparison for each valuation. No stored row changed, so there is no migration. The tag has 28 bits: a program with
100,000 random 64-bit ids has a chance of 0.04% that one is in the range. That is the price, and the upgrade notes name the range.

A released call cannot undervalue: the book has the terms and uses them, or it rejects the call. Terms are never attached to a plain number, because a book that lacked
the row could not know that it should have one.

## Ids are hashes

The first plan was a counter. After an accepted loss of the firm key's partition, it would give a new name an id that books still hold for another instrument, with other
terms. A hash of the name and the terms gives each name its old id back, unless two names collide and are registered in the other order. With 27 bits, 100,000 instruments of equal
decimal places have about 37 such pairs. A book's id is first claimed under its own routing key, which also shows whether it has rows; that survives a crash between the two steps.

## Arithmetic

128 bits are too few: 10^8 × 10^8 scales and an 18-digit factor need 189. The product has three limbs, and is divided by 10^9 at a time in 32-bit halves, without allocation.
200,000 random cases agree with `BigDecimal`, overflows included. Orders round up, because an open amount of 0 hides a book's orders from revaluation.

An FX rate has 12 places. With eight, a rupiah would have four significant digits.

## The publisher

| Option | Verdict |
| --- | --- |
| One price row, with periodic revaluation | By estimate 0.3 to 0.45 s from tick to exposure, and a second kind of book. |
| A table of holders under the firm key | A trade can create a position, and cannot write there. |
| Subscribe to the positions | Chosen. It costs a copy of the table, and a lookup for each change. |
| Conflate for each instrument | One unavailable partition would hold back the instrument's next round for all books. |
| Conflate for each position, with a queue and a window for each partition | Chosen. |

A mark's age starts when it is applied, so a new holder gets only a tick of the last minute. A rate carries its own time and expires too: otherwise a live price feed would
keep a dead FX feed's positions valid for ever.

## Measurements

All are from three cores of a heavily shared machine.

| What | Result |
| --- | --- |
| `MARK` alone, on reused rows, for an id without a name; nine alternating runs | 89 to 199 ns before, 95 to 276 ns after; medians 122 and 128. The noise exceeds the difference. |
| A fill, likewise | Medians 162 and 150 ns |
| `MARK` and a fill of a named instrument, one run | 138 and 190 ns; with terms 172 and 214 ns |
| Allocation of both, with and without terms | None (`AllocationTest`) |
| One publisher and three members on those cores; 200 instruments in 200 books; 125,000 to 138,000 ticks/s offered | 59,000, 130,000 and 145,000 marks/s in three rounds of 5 s. The last tick reached every book within 1.0, 0.6 and 0.5 s. |

`budget update` was saturated on these cores, so the cost in a whole update is not measured. Neither is the delay of a tick below saturation.
