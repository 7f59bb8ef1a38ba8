# Terms and totals without defaults

**Problem.** Bugs 228 to 232 each took a default where the row did not say: a whole currency, a multiplier of 1, cash. Terms are permanent, and each error was a factor of 2 to 5,000.

## A rate beside a price in hundredths

Files have both readings: 1.27 beside `GBp`, and 0.0127.

| Option | Verdict |
| --- | --- |
| Always the row's own unit | Misreads each file that has loaded correctly so far, by a factor of 100. |
| Always refuse | Refuses those files. |
| A rate below 0.1 is a penny's | Wrong for a base of yen, where a penny is 1.9. |
| Compare it with a rate that is known within a factor of 10 | Chosen: a row in whole units, the cluster's rate, or 1 between eight currencies near parity. Without any, `--fx-rate` is needed. |

## A derived multiplier

The first match of 1, 100 and 0.01 won, within one last digit of the value or the price. At a price of a few cents, several fit. Taking the closest was the first plan. It gives 100 to a contract of 50 at one cent, since
half a cent rounds to one. So an exact ratio wins only if no common multiplier competes with it. A ratio that is not exact counts only if the row excludes one that is 2% off. The first version tested only
the larger side, and took 13 for 12.5.

The price is a refusal of an option at a rounded mid price, such as 0.05 for 0.045, whose exact ratio is 90.

## A total that looks like cash

Requiring a label such as "cash" was rejected: funds write "Other assets less liabilities", and brokers a money market fund's ticker. So a row without a quantity is refused if it has a word for a total, or is
the sum of adjacent rows or books, within five standard deviations of their rounding. A row that says "cash" must be the exact sum of at least two, because round amounts coincide.

A row with a quantity but no price is treated alike if the file has prices. The first version also required its quantity to be the sum, and allowed three last digits; bug 395 passed it in four ways.
In a file without prices each row looks so, and a fund's name may contain "Total". There a labelled row must be a sum of values, and any other a sum of values and of quantities.

## Files as people save them

Three samples were rewritten in 177 ways. None was misread, and two ordinary forms were refused: a total whose label is not in the first column, and the title `FX_RATE`. The first now loads.
The second loads only in an export, because other systems use that title for a rate in either direction.

## What remains

That let a subtotal over several currencies pass, and one of rows that are not adjacent. [Bug 230](../bugs/bug-230-total-row-as-cash.md#subtotals-of-rows-that-are-not-adjacent) has the later rule, and what it still misses.
