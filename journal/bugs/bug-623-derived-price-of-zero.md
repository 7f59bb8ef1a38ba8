# `--derive-prices` gave a future no exposure

**Found by** independent, model-run testing, as a lead; then reproduced with the command.

**Symptom.** Two futures at 5,000 with a multiplier of 50 and a market value of 0 were valid, with an exposure of 0.

**Cause.** A settled future has a market value of 0 at any price, and the value outranked the price.

**Fix.** A value of 0 never replaces a stated price that contradicts it, and gives no price to a future, a forward, a swap or a CFD. A worthless share or option without a price still loads.
A market value that is a future's unrealized profit, and not 0, still replaces the price, as the option documents.

**Test.** `RealFileTest.refusesByCause`.
