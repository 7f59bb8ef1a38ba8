# The time that commands take

## Problem

No command had been timed beyond 2M positions. Each was run once on 10,000 and on 20M, with two members and the command on three cores. Other work on the machine disturbed these runs, so
differences below a fifth mean little. In the second 20M run one member copied only the limits, to fit 20 GiB, which also shortens the import.

| 20M positions | Before | After | Cause and change |
| --- | --- | --- | --- |
| `scan` of a replicas-only table of 5,000 rows | 21 s | 3.1 s | It fetched every table. The snapshot request now names one. |
| `scan` of all positions | 40 s, 4.4 GiB | 31 s, 1.2 GiB | It built a whole copy first. It now reads six partitions at a time. |
| `export` | 77 s, 100 s of CPU | 54 s, 68 s of CPU | A `TreeMap` of each book's positions took 27% of the samples, and 23% in `import --overwrite`. The writer sorts anyway, so it is a hash map. |
| `import` | 119 s | 94 s | Unchanged; parsing takes 2 us a row, spread over many checks. |

`import` and `export` were silent for up to a minute, and now name their step every 5 s.

A later run on four cores is in [the release check](release-check.md#command-times).

## The fixed cost

At 10,000 rows every command is its start: about 5,400 classes, the key derivation (0.25 s), and the join. Three alternating runs of `halt --firm`:

| JVM options | Wall time, s | CPU time, s |
| --- | --- | --- |
| None | 2.9 to 3.1 | 5.4 to 5.8 |
| C1 only, serial collector | 2.2 to 2.7 | 2.5 to 3.2 |
| The same with an automatic class data archive | 1.6 to 2.0 | 1.9 to 2.3 |
| The same with an ahead-of-time cache instead | 1.2 to 1.8 | 1.5 to 2.1 |

The launcher uses C1 alone for the commands whose work does not grow with the rows. It selects no collector, because one in `STATEGRID_JAVA_OPTIONS` would then keep the JVM from starting.
The caches were rejected for now: creating one added 1.5 and 6 s to a command, each needs a private writable directory and care with concurrent commands, and the kill switch should depend on no such file.
