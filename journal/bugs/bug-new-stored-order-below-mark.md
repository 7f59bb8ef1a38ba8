# An order of `1d28820` below the mark let its book pass the limit

- **Found by:** independent model-run testing of the upgrade.
- **Symptom:** A book had -100 and 150 at 10, a limit of 1,100 and a stored buy of 1 at 5. After the upgrade and an import, a buy of 50 at 10
  was granted. Both fills gave an exposure of 1,505.
- **Cause:** That release stored only the greater of an order's price and the mark. The migration took that for the order's price, and so
  reserved nothing for the fall of the mark that its fill causes.
- **Fix:** Without a valid tick, such an order counts at the worst price between the stored one and its negative. The amounts that only that release
  wrote to `OrderTotals` identify its instruments, so no format changes. Orders of `f4c13b4` have their own price.
- **Rejected:** The same rule for every order without a limit price, which would refuse ordinary market orders.
- **Cost:** Until a tick, or until those orders close or a report gives their prices, a short position in such an instrument counts twice among the open
  buys, and a long one among the open sells. A market order there does the same, until the instrument has no open order.
- **First attempt:** It counted only down to 0, which halves that cost. But that release stored no sign, so an order at a negative price still passed the limit.
- **Test:** `OrderMigrationTest.orderOfVersion2MayHaveAnyPriceBelowItsReservedOne` and `orderOfVersion1HasItsOwnPrice`.
  `UpgradeTest` expected no open sell amount beside such a buy. It now expects exactly the move of a fill at the negative price.
