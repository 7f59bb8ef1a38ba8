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
only if the cluster has other terms, another currency or a numeric name. Names are registered once the file has passed its comparison; see [bug 277](../bugs/bug-277-refused-import-suspends-books.md).

## Measurements

2M positions in 2,000 books and 50,000 instruments, into three new members with default settings. The command and the members shared three cores of a heavily loaded machine, so the
goal of 10 s is **not shown**.

| File | Seconds, in each run |
| --- | --- |
| Ids | 24.8, 29.8, 35.4 |
| Names | 31.5, 31.2, 45.1 |
| Names, half of them with a multiplier or a foreign currency | 40.2, 49.0 |

In the first run with names, reading took 6.8 s, joining, registering and comparing 10.8 s, and loading 13.7 s. The later runs register names in batches of about 100; the noise hides any gain.
Terms take a pass of their own, which writes those positions twice. Untried: joining while the file is read, reading it in parallel, and terms within the positions' batches.

On 20 otherwise idle vCPUs, the file with names took 15.4, 14.8 and 15.5 s, so the goal is **missed**: 5 to 6 s to read, 4 s to join and compare, and 5 to 6 s to load.
With terms it took 21.8 s, in one run.

A later wall-clock profile of the command, which took 22 s with three members on four shared cores, found no single cause. Its main thread waited for loads for 37% of the time, read the file for 19%,
and registered 52,000 names for 15%. It waited for 11% in the check of its claim, which blocks every 200 ms and submits no load meanwhile, and joined twice for 6%. The members' compilers took 31% of their CPU time.
Nothing was changed: 10 s would need several of these to overlap, and each has its own failure cases.

A broker's file was rewritten in 69 ways, as people and spreadsheets save it. None was misread. The one ordinary form that is refused is a quantity with an exponent.
Fund files were tried as excerpts and imitations of two issuers' layouts, and not as whole published files.
