# `--derive-prices` gave a future no exposure

**Found by** independent, model-run testing, as a lead; then reproduced with the command.

**Symptom.** Two futures at 5,000 with a multiplier of 50 and a market value of 0 were valid, with an exposure of 0.

**Cause.** A settled future has a market value of 0 at any price, and the value outranked the price.

**Fix.** A value of 0 never replaces a stated price that contradicts it, and gives no price to a future, a forward, a swap or a CFD. A worthless share or option without a price still loads.

**Test.** `RealFileTest.refusesByCause`.

## A value that is the unrealized profit

Two futures at 5,000 with a multiplier of 50 and a value of 730 got a mark of 7.3.

**Fix.** No price is derived for a future, a forward, a swap or a CFD, unless the column's title has "notional" or "exposure". Without such a type, none is derived beside a multiplier above 1 from a value below a fifth of what the stated price gives.
The types `FUTR`, `FX_FORWARD`, `TRS` and `Contract for Difference` count too.
The first version also refused a future whose value was 0.15% from its price's, and a typed option with a stale price (824). A value within 2% is no profit, and a typed option is exempt.

**Rejected.** Refusing each contradiction beside a multiplier would refuse options whose last price is older than their value, which is ordinary.

**Still open.** A row without a type that has no price, no multiplier above 1, or a profit of a fifth of its notional value or more. It equals an option without a price, a share with a foreign price, or an option that has fallen, which are the rows for which the option exists.
No fix exists that accepts those.
A type with the word "option", such as `Futures & Options`, counts as an option's. With `--derive-multipliers`, a profit of 1,000 on two futures at 5,000 shows the multiplier 0.1; no fix was tried for that.

**Test.** `RealFileTest.refusesProfitOfFutureAsItsValue`, five of its refusals and three valid files. `refusesProfitOfFutureWithoutTypeOrPrice` is expected to fail.
