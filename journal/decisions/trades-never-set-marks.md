# Trades never set marks

**Problem.** Up to `f50aa4d8`, a fill's price became the mark unless the instrument had a valid tick. So one fill could revalue a whole
position. Each case below needs no fault, and was reproduced on the old code in a book with a limit of 1,000.

| Case | Exposure | Correct | Test |
| --- | --- | --- | --- |
| The imported mark includes a multiplier of 50, as the manual instructs. A fill at the venue's price precedes the first tick. | 16 | 800 | `fillKeepsImportedMarkThatIncludesMultiplier` |
| A trade at an erroneous price is busted. Its price stays the mark. | 90 | 900 | `bustedPriceLeavesNoMark` |
| N133: an order is granted under a tick, which expires or is replaced by an import before the fill. | 1,106 | 790 | `fillStaysWithinLimitIfTickExpiresAfterGrant` |
| A feed publishes 0. | 0 | 900 | `tickOfZeroInvalidatesMarkAndKeepsExposure` |

**The wrong guess** was that any recent price is better than an old one. It led to reserving each order's effect on the mark
(bug [58](../bugs/bug-058-mark-effect-not-reserved.md)), to rules for corrections and busts (bugs [59](../bugs/bug-059-correction-sets-mark.md) and
[60](../bugs/bug-060-bust-sets-valid-mark.md)), and to a second pair of amounts for the time after a mark's expiry. All of them predict a fill's price, which the
model does not control. The property test missed that, because it filled each order at its limit price and never imported.

| Option | Result |
| --- | --- |
| Reserve the effect on the mark under a valid tick too | Closes only N133. With 80 at 10, a passive sell of 1 at 14 would count 306 among the buys, and be refused. Not built. |
| Halt on an implausible fill price | A threshold: a multiplier of 2 looks like an option's price move. Not built. |
| Let a trade replace only an invalid mark | Keeps N133, and the multiplier case returns after 12 hours. Not built. |
| **Only ticks and imports set a mark, and every order needs a valid one** | A fill adds quantity × last mark, which its reservation covers at any price. 204 lines added and 579 deleted. |

Open amounts no longer depend on time, so an expiry needs no revaluation, and an order is checked on one side only. N141, a raised order
price that only a fill reveals, is now harmless: the rest stays reserved at the old price, which is at least the mark
(`reservationCoversFillsAtUnreportedHigherPrice`).

**Cost.** A buy without a mark is refused; before, only a sell was, which a new user found confusing. An application that wants last-trade marks publishes them.

## Details

- **A price of 0** invalidates the mark and keeps the last price, in a tick and in an import. If an import could store 0, the next fill of a granted
  order would have to price the position again. A tick of 0 also keeps its `markTime`: otherwise a delayed older tick would make the mark valid again.
- **A position that never had a mark** comes from an order that the book did not grant, or a file without its price. Valuing it at 0 would hide it. Following each trade would bring the
  busted price back. It keeps the first trade's price until it is flat, so the bust of that trade also removes the price's effect. That price lacks any
  multiplier, which remains a limit until instruments have one.
- **Stored marks.** `1d28820` stored a trade's price and an import's alike. `f50aa4d8` adds `markSequence`, but its 0 may be inherited from `1d28820`.
  So validity needs positive evidence: `ticked`, or the new flag `imported`, which costs one byte. Stored ticks stay valid. Every other
  stored price still values its position, but permits no order until an import or a tick.
- **Stored open amounts** can be too low: under an expired mark of 10, a buy of 100 at 5 counted 500, and its fills now add 1,000. Any tick, import or order of the
  instrument revalues them, and so does the reconciliation of an upgraded book.
- **A tick for an unknown book** is rejected. It used to create the book's exposure row, so a mistyped id appeared in exports. Hiding such books in each
  tool would have kept the rows, and told the feed nothing. A feed that starts before the first import loses those ticks, and sees `UNKNOWN_BOOK`.

`LimitPropertyTest` now fills at random prices from -100 to 399 for orders priced from -10 to 39, and mixes ticks, imports, zeros and expiries.
At constant prices, the exposure stays within the limit after each of 400 steps, for 200 seeds, and no order that fits is refused. Both properties fail on the old code.
