# An independent check of reconciliation

The risk model, the gateway, `import --as-of` and `reconcile` were read by someone who had not written them, for a wrong position, a grant past the limit,
a leaked reservation or a lasting refusal. The ledger's seeded tests had passed. Most findings are where two writers of a position meet.

## Wrong answers

Each test failed before its fix. The first four ran against `GatewayMain` in its own process.

| Trigger | Result | Cause and fix | Test |
| --- | --- | --- | --- |
| A book's first fill is lost; the operator exports and imports, as the manual says for "the cluster is right" | 0 for 900 | Any untraded book got a cutoff. Now only a new book or a new quantity does. | `MorningImportTest` |
| `LOAD_POSITIONS`, then the first logon | 100 for 500 | No cutoff, so the venue's history was added. The same rule fixes it. | The same |
| A bust of Friday's trade is lost on Monday | -400 for 0 | The request began at today's `TradeDate`, which the test venue ignored. It begins 8 days earlier. | The same |
| A correction is lost, the morning's file includes it, and a bust names the original trade | -200 for 0 | No statement listed the interval between the cursor and the cutoff. A cursor of the last 7 days now outranks the cutoff. | The same |
| A spread's legs precede their summary | A grant that fits only between them | Legs were compared only with summaries; now also with each other. | `ReportProcessorTest` |
| A source is removed and registers again, over 7 days after a trade | 80 for 40 | A new source was assumed to have no expired ids. The book keeps its first registration time. | `StatementTest` |
| After an upgrade, a live fill overtakes the first statement, in a position that an old import flattened | 12 for 5 | The fill erased the evidence. It now discards the mark's write time. | `BookUpgradeTest` |

## Refusals and leaks

| Trigger | Result | Fix |
| --- | --- | --- |
| A leg is omitted | Refused until the daily statement | A statement after 5 s |
| A drop copy of a trade before the cutoff | Unknown, which ends in a halt | It is a duplicate |
| `reconcile --confirm` after an upgrade from `f50aa4d8` | Books that only use `RESERVE` count their exposure for good | It reads that release's decision |
| A rejection overtakes a statement that lists its order | Reserved until the next statement | That statement follows at once |
| A halt, or a gateway that no longer serves a book | `reconcile` called a halted book reconciled, and only Java code could end either | It lists halts; `--clear-halt`, `--retire` |

## Options rejected

- Releasing the overtaken order directly: the rejection may be a duplicate's, and the listed order may work.
- Reversing a bust's own `LastQty`: venues differ on whether that is the corrected quantity, and a correction carries no old one.
- A cutoff for the whole book at each new quantity: a partial file would drop the lost fills of other instruments.

## One run on member processes

Three members and `GatewayMain`: import, fills, `stop`, a backup, a sequence reset with a lost fill, the morning's overwrite, a bust, SIGKILL, a restore, `accept-loss`, and a member's kill.
The book refused after the loss, and its statement restored every execution and order. It then showed 400 for 700, because the lost import held a transfer of 300 that no venue knows.
Nothing in a restored grid shows that, so the manual now says to repeat imports first. The repeated import gave 700, and halted the book for the bust since its cutoff, as documented.

A wrong guess: the lost correction first passed, because the fixture imported with `--partial`, which moves no cursor. The flattened position first passed too: a statement that lists the live fill is safe.

## Replaced tests

Old and new tests were compared by name and by their authors' mappings, and the new risk, import and upgrade tests were read. The old gateway tests' bodies were only sampled.
One replacement was weaker: `ReleaseUpgradeTest` had dropped the missed fills for `f4c13b4`. They are back: the books equal the ledger or refuse, and resume after an import.
Bugs N85 and 41 had no test on released rows, and have one now.

## Read, but not tried

- `CORRECT_QUANTITY`, and a plain import of a new position in a traded book, set no cutoff. Tests then showed 65 for 35. Both now set the position's cutoff if the book has a source.
- A venue clock that is behind by more than the time from a cutoff of `now` to the next fill hides that fill.
- The busts of a spread's legs are not applied together. A test then showed a grant between them: see [its entry](../bugs/bug-new-grant-between-leg-busts.md).
- A correction of a trade that only a file includes needs a later import.
- Not run: a real weekend, 10,000 books, a statement file against a live gateway, and the commands against a released archive.
