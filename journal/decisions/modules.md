# Modules

**Problem.** The README's example loaded 25 jars, among them 22,400 lines of scenario runner and testkit, and `TestCluster` brought the risk
model and the history checker into every user's tests. `stategrid-cli` had 15,900 lines, of which the operator commands were about 6,200.

**Choice.** The runner, its fault injector and its checker moved to `stategrid-scenario`. The seeded simulation, its oracle and all tests of whole
clusters moved to `stategrid-system-tests`. The testkit now depends on the core alone. The launcher selects a module by the command's name,
and `stategrid-distribution` builds the archive, with the test modules' jars in subdirectories of `lib`.

| Option | Result |
| --- | --- |
| Merge the moves of `87df54d` | Not tried: a trial merge of that commit had conflicts in 177 files. |
| Repeat the moves by script, before any other change | Done in one commit. Only two helper classes, `FileTrees` and `LoadWindow`, were on the wrong side. |
| Split `internal.cluster` too, as `87df54d` did | Deferred. It gains no speed, and most fixes of release 0.3 are in that package. |

Copying `RootCommand` from `87df54d` unchanged would have dropped a later fix, the exit code 2 when standard output cannot be written.
Each file that is taken from that commit needs a comparison with its present version.
