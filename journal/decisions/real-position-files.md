# Real position files

**Problem.** The importer knew one vocabulary, and refused the rest: names, a multiplier, five decimal places, another title. It accepted a market value that was 0.1% off,
and then loaded another exposure than the file's. [The earlier rule](position-files.md) stays: a file is read correctly, or refused with the cause. Each refusal now names the option that resolves it.

## What is never guessed

| Case | Why | Instead |
| --- | --- | --- |
| `7203` as a name | A file with only such tickers looks like a released one, and a name is another position than the id. | `--instrument-names`, once. It is refused if a book holds the id. |
| The direction of `FX Rate` | One fund family gives yen per dollar, one broker dollars per yen. | Only `fx_rate`, `…ToBase` or a mapped column counts. |
| `Lot Size` as a multiplier | A board lot of 100 multiplies nothing. | A market value confirms it, or the user maps it. |
| `Price` as the mark | It is as often the cost. | The same. |
| A multiplier from the market value | It is permanent. | `--derive-multipliers`. |

**A wrong guess.** The first derivation took any ratio of up to three digits. Published holdings give a foreign share's price in its own currency and its value in dollars, without a
currency column. That ratio, such as 0.0231, would have frozen an FX rate as a multiplier. Only powers of ten and whole numbers count now.

## The exposure is the sum of the market values

Funds round prices to cents and not their values, so the two differ by up to 0.005 × quantity. Refusing would reject nearly every such file; tolerating gives another sum. The mark is now the
price that the value implies, if that rounds to the written one. What remains is the eighth decimal place, at most 0.005 for each million units, and a value that is itself rounded
more coarsely than its price. The output shows both sums.

## Default decimal places

Taking them from the file was the first plan. Terms never change, so a rate of 1.0834 on the first day would have refused 1.08345 for good. New names get eight places for prices,
and four for quantities: eight would end at 92 billion units, which yen positions exceed.

## Reading without a cluster

A file's meaning can depend on registered terms, but an invalid file should need no cluster, and 2M rows should be parsed once. So it is read alone, with provisional ids, and read again
only if the cluster has other terms, another currency or a numeric name. Names are registered after validation and before the comparison, so an import that then fails leaves them behind.

