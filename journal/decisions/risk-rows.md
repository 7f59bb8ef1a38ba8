# Rows of the risk model

**Problem.** Each written byte of a copied row reaches every host, and an external checker needs a gapless counter
per book and a way to detect a torn row.

- A counter row would make a mark write three rows; a counter in the exposure row would make a reservation write
  two. Instead the counter is the greater of the exposure row's and the limit row's sequence. A mark or fill writes
  48 + 25 bytes of values and a reservation 58. The price is one more lookup on the primary.
- Each row has a checksum of its main values and its sequence, which costs 8 bytes. Without redundancy in the row, a
  reader cannot check a single read for tearing.
- Open order amounts are in the limit row, not the exposure row, so marks and fills do not carry them. A venue's
  fill therefore writes four copied rows (position, exposure, limit, order). It is a separate processor from the
  plain fill, whose execution row has a long key and an 8-byte value.
- A plain fill of an unknown position is rejected: creating it would make a later load skip the opening quantity.
  A venue's fill must always apply, so it does create the position, and the load reports it as existing. Adding the
  opening quantity to such a row was rejected, because importing an export would then double it.
- An order is checked only on its own side, so a book that is past its limit can still send orders that reduce it.

## A bust of an unknown trade

A bust first carried only an execution id. For an unknown id it stored a marker that made the trade a duplicate on
arrival. That is right only if the trade is still in transit. After the retention, or for a trade inside a loaded
position, the bust reported `APPLIED` and changed nothing. The suppressed trade also never reduced its reservation.

| Option | Result |
| --- | --- |
| Keep trades forever | Unbounded memory, and still wrong for loaded positions. |
| Reject an unknown id | No wrong answer, but a bust must always apply. |
| **The bust carries the quantity, and a later trade is still booked** | The two commute, so the grid need not know why the id is unknown. Between them, the position lacks the trade's quantity. |

Only a bust without a quantity for an unknown id is rejected. `TradingRulesTest` lets a trade expire on a running
cluster and then busts it.
