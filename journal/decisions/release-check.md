# The check of release 0.4 as a new and as an upgrading user

## Problem

The manual's examples and the upgrades had tests, but those run inside the build, on archived directories and with the checkout's class path. Nobody had followed the pages from a fresh clone,
or taken a running cluster of each release through the procedure with the real commands. This check did, with a script that extracts each code block from its page. Its verdicts are model-labelled.

## What ran

All 15 parts passed at `fdd96266`, and again at `df01cfb5`, in 427 s on four cores.

| Part | Check |
| --- | --- |
| README | In a fresh clone: the demo on two cores with no violation, and both examples with the stated output |
| Getting started | The install into an empty `io/stategrid`, with sources and Javadoc; the archive's demo; the page's project outside the checkout, with its test, a `kill -9` and a restart |
| The manual of 0.3 | Its README example, its project, the Java fragments of its user pages, its trial cluster, its sample file and its nightly stop. Only the changelog's `risk.execution_log` was added. Its scenario files are valid; its benchmark and checker examples did not run. |
| Position files, for each of 0.1, 0.2 and 0.3 | The release imports and exports 2,000 positions and stops. After the upgrade the export is equal, and an order passes after `import --overwrite --as-of`. The release's export also loads into a new cluster. |
| Mixed versions, for each | A member and a command of either release are refused by the other's cluster, and the log names the protocol version. The release refuses an upgraded directory. |
| Rows, for each | An application's table, positions, open orders and execution ids, from snapshots and from log entries. The books refuse orders until `reconcile --confirm`, and a halted one stays halted. |
| Gateway, for each | The release's gateway trades, with replacements, busts and an unsent order. A fill follows the file's cutoff. After the first statement, the positions and open orders equal the venue's ledger. |

The demo on two cores is right but slow: 71% of its reads were local, and its update p50 was 117 ms, while a build shared those cores.

## Defects

| Found by | Defect | Fix |
| --- | --- | --- |
| A restored test | A spread with an ended one's ids stayed unreserved. | [Its leg suspends the source.](../bugs/second-reading-of-gateway-tests.md) |
| Bad input | `explain 1 @token` printed the content of the file `token`, and a reason or an order id with `@` could not be passed safely: picocli expands such arguments by default. | The expansion is off. No page had described it. |
| Bad input | `set-limit --create` with an option of a desk exited with 2, but had created the book. | `LimitChange.checkScopeKind` runs first. A desk's name is still registered if one of its books then proves unknown; a name alone has no effect. |
| Bad input | The audit archive had mode 0755, unlike every other file with positions. `--timeout 0s` was reported as `join_timeout`, and a file as the archive as a `FileAlreadyExistsException`. | It is created with 0700, and both errors name the argument. |
| The archive | `--version` printed `0.1.0-SNAPSHOT`, as every release would. | It names the release. The Maven version stays, because a new one would break each user's `pom.xml` for no gain. |
| Comparing `javap -public` of 0.3 and 0.4 | `SimulatedDisk.copy`, which the manual still listed, two methods of `BookLoad` and three of `HistoryRecorder` had gone without a changelog row. | Rows with steps. No command-line option had gone. |
| The install | It ran Error Prone and compiled the tests: 193 s. | The page passes `-Dquick -Dmaven.test.skip`: 34 s. Other work shared the cores in both runs. |
| Reading the manual | It said that `stop` counts a closed port as an exit, the opposite of the code; named a deleted test; and called the data directories the only backup. | Corrected. The figures of earlier commits moved to [the journal](earlier-figures.md). |

About 55 other bad inputs to `backup`, `init --from-backup`, `audit`, `explain`, `scan`, `call`, `halt`, `set-limit` and `member` gave a message with the cause, or an empty result.

## HTTP and users' text

`--http-address 8080` listens on loopback only. Another address without a token, and a short token, are refused. A missing or wrong token gets 401, a foreign `Host` 403, and `POST` 405.
A book named `<img src=x onerror=alert(1)>`, a halt with `<b>` and a host named `<i>"}\x` stayed text in Chromium. The reason `=HYPERLINK("x")` and the order id `@SUM(1)` got an apostrophe in CSV,
and the host's name was escaped in its metric label.

## Position files as people save them

Two files, one with ids and one with names, sides and market values, were rewritten in 124 ways: separators, encodings, titles, number formats and damaged cells. None was misread.
87 gave the same totals, and two more did so and named an extra column as ignored. The other 35 were refused with the line and the cause. Two of those were ordinary, a price such as `9.92500E+01`:
that stays refused, because a spreadsheet writes an exponent after it has dropped digits.

## Command times

Seconds, one run each, with two members and the command on four cores of a busy machine. The 20M positions are in 4,000 books.

| Command | 10,000 positions | 20M positions |
| --- | --- | --- |
| `halt`, and the other commands on one book | 2.2 to 2.5 | 1.6 to 3.2 |
| `backup`; `init --from-backup` | 2.3; 7.9 | 24; 65 |
| `scan`; `export` | 2.6; 3.5 | 23; 44 |
| `import`; with `--overwrite` | 5.2; 3.6 | 70; 80 |

The guess was that `import` had one hot spot left. A profile at 6M rows showed none: parsing takes 8 s of 28, spread over many checks, of which the largest is under a third, and loading takes 16 s, during which
the command waits for the two members on the same cores. `--overwrite` adds a copy of all positions, for the comparison. Parsing in parallel with the load would save under a third, but the whole file must be valid before the first row is loaded. So nothing changed.

A class data archive was tried again for `halt`: 1.2 to 1.3 s instead of 1.6 to 1.9 in three alternating runs, but 3.4 s for the run that creates it. It stays [rejected](command-times.md#the-fixed-cost).

## Second readings

| Test | Verdict |
| --- | --- |
| Twelve gateway and risk classes | [Case by case.](../bugs/second-reading-of-gateway-tests.md) 18 cases were restored, and one of them found a defect. |
| `CatchUpTest`: 320 chunks in 23 steps, not 22 | Accepted, but it does require less: a short snapshot that a takeover awaits takes one more message delay, for the window's slow start. The bound now holds for every snapshot, where others took four times as long, and 960 chunks must arrive in 54 steps. No check of content changed. |
| `GridMetricsTest` sleeps between its batches | Accepted. Without it the member saturates and hands over the hot key, which is intended. Every assertion stays, and three were added. |
| `GatewayNamesTest` has an instrument for each case | Accepted. The cases share a cluster, and one's tick marked another's book. The expected values are unchanged. |
| The black-box check lists a killed holder's allowances again after 6 s | Accepted. A request that was in flight at the kill can apply after the first listing, and the manual now says so. Only allowances without an order are released then, and the check of leaked capacity is unchanged. It would no longer notice an unused allowance that only a second release frees. |
| `OverloadDetectorTest.backlogSoonAfterOverloadIsNoBurst` | Accepted as a change of behaviour, which the API page states. It required a refusal at the first wait of 6 ms, 2 s after an overload, which was the defect. Its three replacements bound both sides: no refusal for stalls of 50 ms, and one within 510 ms or at once while the overload lasts. A renewed overload is therefore refused later than before. |
| `FirmSimulationTest` hides rows in every read method with a prefix | Accepted. The checks now use batch reads, and the mutants must still fail. |
| `MigrationOrderTest`, `HostCopyTest`, `HotPartitionTest`, `SendWindowTest`, `TargetPlannerTest` | Accepted. Their old assertions and numbers stand; helpers were extracted, and cases added. |
