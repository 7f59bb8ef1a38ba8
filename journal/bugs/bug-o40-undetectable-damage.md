# O40: a file without totals is cut, or has a scale that it does not state

No fix exists. Two rows and their first row alone are both files that a back office writes, as are `1,7,100,10,5000` and `1,7,100,10,50` without a line end,
and a limit of 5,000 in units or in thousands. The bytes are equal in the damaged and in the sound case, so a reader that refuses one refuses the other, and with it each file
that has no total.

What other evidence can show is used: a total, the format of the rows above, a market value, a scale in any title, and the cluster. A plain import refuses a file that omits a stored position or differs
from one, and `--overwrite` one that omits a book.

One more option was considered: refusing each file without a final line end. Spreadsheets and editors write such files, and a cut at a row's end would still pass.

`RealFileTest.refusesFileWithoutTotalsThatLacksItsLastRow` and `refusesLimitInThousandsThatFileDoesNotState` are expected to fail.
