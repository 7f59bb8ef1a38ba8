# Importing and exporting positions

**Problem.** Load 2M positions from a back office's CSV in under 15 s, never misread a number, and never overwrite a fill.

## Ambiguous numbers

`1.234` is 1.234 or 1234. Deciding by the field separator is a guess: semicolon files with decimal points are common.
Deciding cell by cell lets one file mix both. So the first number that fits only one notation decides for the file, every
other number must fit it, and a file without such a number needs an option. An export always has four decimal places, which
no grouping has, so it is never ambiguous.

Exponents were first refused altogether, because `1.23457E+15` is an id that a spreadsheet has rounded. A run over 48
respellings of a sample showed that this also refuses `1.25E-01`, which is exact. Negative exponents are now accepted: there,
dropped digits show up as more than four decimal places. No respelling was misread; the other 13 refusals named their cause.

A column titled `price` is not taken for the mark price, because it is as often the average cost.

## A trade before the load

A venue's fill always applies, and creates its position if needed. The import could add the file's quantity to such a
position, but then importing an export into the same cluster would double it. The import therefore never changes an existing
row. Applications wait for a
named completion row. One fixed flag would still be set from yesterday. The completion is written `max_staleness + max_read_lead` after the
last acknowledgement, so whoever sees it also sees every position.

## A cluster that differs from the file

At first the command warned about differing quantities, ignored differing marks, and completed its name. The second morning's corrections
were thus dropped with exit code 0. It now compares before it loads, by scanning a copy of the tables.

Comparing only in the load processors would have been cheaper, but a failed import would have loaded the rest of its file, and a processor
cannot see a position that the file omits. The processors still count differences, which catches a trade between the comparison and the load.

An interrupted import must be repeatable while a feed ticks, and yesterday's last tick must still count as a difference. Comparing a mark's age with the
import's start fails within the same second, and between two clocks. A receipt row for each batch is exact, but needs a table. Instead the completion row gets the
file's digest once the comparison has passed: from then on, any tick is newer than the file. The digest also keeps a repeated import from closing
a gate that the same file has opened.

Failing was not enough. Closing prices differ from the last ticks, so every second morning failed, and no command or processor could
set a quantity. Overwriting by default would let a repeated script undo the day's fills, so it is an option, and ends with the name's
completion. Each quantity was replaced only if it was still the compared one, until [cutoffs](import-cutoff.md) made that unnecessary.

A position that only ticks had written first kept any valid tick. Last night's tick thus outranked the morning's file, with exit code 0, and the
import renewed its age. Now only a running feed does, as it would a moment after the load.

## Columns that are not imported

Ignoring unknown columns loaded shorts as longs, dropped `Limit (USD)`, and valued futures at a thousandth. A list of dangerous titles can never be complete, so
the default is reversed: a column is understood, known to be descriptive, or refused. The first list of descriptive words matched anywhere in a title, and so
ignored `Credit Line`; it now matches the last word, or a few first words. Scales are refused, not applied, because `M` is a million in one bank and a thousand in the next.

Of 118 respellings of two samples, none was misread. Two with a positive exponent were refused, and 25 that were damaged on purpose.

## What an export cannot hold

Halts, reserved amounts and the maximum mark age are one value for each book, and are carried. Execution ids and order states are in tables that only
replicas hold, and no command can scan those. Refusing the export was rejected: every nightly export has execution ids, and the back office needs it.
So the file records which books have them, and an import into a cluster without them is refused.

## Export

Scanning one book costs as much as scanning its partition, so the export scans each partition once, for limits and positions
together.

## Speed

2M positions in 5,000 skewed books, in random order; three member processes with a secret; all JVMs cold. Everything was
measured on a loaded machine, so only the order of magnitude holds.

| Cores | Batches in flight | Import, whole command |
| --- | --- | --- |
| 32, shared with other work | 64 | 14.1 s (one run) |
| Unknown share, load average 35 | 64, 256, 1024, 256 | 50, 35, 26, 33 s (one run each, in this order) |
| 6, already saturated by other work | 256 | 22.0, 22.9, 23.5 s |

Of the last row, validation alone is 5.5 s; the export took 8.8 to 10.8 s. With 64 batches the load ran at 150,000 to 450,000
rows/s, probably bound by the round trip. The window is now 256. 1024 was faster still, but it queues up to 131,000 rows in front
of live updates, and that cost was not measured. The time on an idle machine was not measured either.

Validation of grouped numbers first compiled two regular expressions per cell, and took 8.5 s. It now takes 6.3 s, under
different load.
