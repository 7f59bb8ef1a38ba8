# Valuing orders, and the age of marks

Bugs [58](../bugs/bug-058-mark-effect-not-reserved.md) and [73](../bugs/bug-073-orders-at-mixed-prices.md) replaced the totals, the check of a fill's
revaluation and the handling of an expiry that are described here. Since [trades never set marks](trades-never-set-marks.md), the last two no longer exist.

**Problem.** With no failure, orders passed the limit. A sell of 1,000,000 at 0.01 against a mark of 200 was granted under a limit of
1,000,000, and left an exposure of -200,000,000. With a mark of 0, 50 fills of 900,000 were granted. The cause was the same each time: a
reservation was measured in the order's price, and the exposure that replaced it in the mark.

## Open orders and later ticks

Valuing an order at max(|price|, |mark|) once is not enough. At limit 1,000 and mark 1, sell 500; the mark doubles; a further 250 fits
beside the old reservation, and the fills leave -1,500.

| Option | Result |
| --- | --- |
| Revalue every open order at each check | A processor cannot scan, and a list in the book's row costs one lookup for each instrument. |
| Open quantities in `Position` | 32 more bytes in each of 2 million copied rows, and in every tick's broadcast. |
| **A replicas-only row of totals for each instrument with open orders** | A tick in a book without open orders costs no lookup. Otherwise it costs one, and writes only if the value changes. |

A side's value is max(sum of quantity × reserved price, total quantity × |mark|). That can be below the sum of each order's own maximum,
but is never below what the fills add to the exposure.

A position without a tick takes each trade's price, so a fill revalues what is already held: 90 units at mark 0, plus a buy of 11 at
10, pass a limit of 1,000. The order's check counts this. Reserving it too was rejected: one order at a high price would raise the
value of every other order in the instrument, for a price move that has not happened.

## `RESERVE` beside orders

Counting only the open orders fails as soon as one fills. Always counting the exposure breaks books that use the limit as a plain
counter beside a large loaded position, as the scenarios do. So the limit covers the exposure from a book's first order on.

A repeated release is rejected rather than clamped: with 30 and 70 held, clamping a second release of 70 would free the 30.

## Age

- The write time is 32 bits of seconds. With two flags, a position grows from 42 to 48 bytes, which the store rounded up to anyway.
  Milliseconds would take 56. Rounding makes a mark expire up to a second early.
- `max_mark_age` is in the book's limit row. In the model's constructor, two owners could disagree, and no layout would show it.
- Stored marks have no write time and are invalid. Ageing them from the upgrade would accept a mark of any age for 12 hours.

## Restarted tick sequences

An import and the mark's expiry both reset the order of ticks. That leaves a feed that restarts after a break of one hour frozen for
eleven. Accepting any lower tick after a quiet minute would let a replay overwrite the newer price of an illiquid instrument. Timestamps
never halve and restarted sequences do, so both conditions are required.

## Ids

- Legs: the first leg keeps the plain execution id as its key, so stored ids and busts without an instrument still work. A further leg
  rewrites the first one's row; otherwise that could expire first, and a resent second leg would be booked as a first.
- A fill's row now holds its instrument and side in 8 bytes. Hashing them into the key would cost nothing, but a collision drops a fill.
- A closed order keeps a row of about 40 bytes plus its id for 7 days. An hour would stop late reservations, but a bust on the next
  day needs the order's booked quantity.

## What the property test found

`LimitPropertyTest` computes the worst case from a venue's own records. It failed once, for open buys at a negative mark that then
expired: they stay reserved on the sell side, although a fill at a positive price would now become the mark. The first response was to
leave such orders out of the test. That was wrong: without a valid mark a buy counts at its price, and the limit could be passed.

It also hid a second fault. Any change of the totals after an expiry revalued them at a mark of 0. Open sells fell back to their
reserved price, and buys at a negative mark moved to the other side. The totals now keep the last valid mark.

| No update happens at an expiry, so | Result |
| --- | --- |
| Always reserve such buys on both sides | Rejects orders that fit while the mark is valid. |
| List those instruments, and revalue them at each check | Exact, but the list is unbounded. |
| **Keep their sum and the oldest mark's time in the limit row** | 12 bytes and no lookup. With several such instruments the time cannot advance, which errs towards rejecting. |
