# Admitted outages of membership and recovery

Release 0.4 admitted these. "No fix exists" means that a run which must wait for an operator gives the members the same files and messages.

| Id | What happens | State | Entry |
| --- | --- | --- | --- |
| O61 | A moved replica leaves while its partition needs it. | Fixed | [Moved replica](bug-moved-replica-leaves.md) |
| O62 | A client of an undone restore stops the cluster (N43). | No fix exists: it equals a client that reveals a mistaken restore. | [Undone restore](bug-new-undone-restore-stops-cluster.md) |
| O63 | One of 3 voters is lost, also after a clean stop. | No fix exists; see below. From 5 hosts on, one may be lost. | [K55](bug-k55-lost-voter-and-restart.md) |
| O64 | All are killed, and one replica is lost. | No fix exists: it equals one lost and one restored replica. | [K56](bug-k56-one-lost-disk-in-cold-start.md) |
| O65 | All others are killed during a leave. | Fixed if they restart within `leave_timeout`. Beyond that it is O64, and the leave ends as `FAILED`. | [251](bug-251-pause-ends-leave.md) |
| O66 | A directory moves twice, with all killed both times. | Open, not tried. A safe rule may exist, with a list of former ids; it changes the checked quorum rule and three formats. | [Moved twice](bug-lead-directory-moved-twice.md) |
| O67 | The upgrade from 0.1 meets new IP addresses (152). | No fix exists: it equals a copy under another name. | [152](bug-152-upgrade-with-new-ip-addresses.md) |
| O85 | A full log is compacted only at the upgrade's first start. | Fixed earlier; `CompactionTest.laterStartCompactsFullLogWhoseRingDidNotFit`. | [Full log](bug-new-full-log-lost-with-ring.md) |
| O91 | A second crash while new backups load (97). | Open. Until one has loaded, the rows are on one host, so a commit would break `required_backups`. Only a faster load or a third backup shortens it. | [97](bug-097-second-crash.md) |
| O107 | Slow disks delay a handover, and roles do not return. | Fixed | [O107](bug-o107-slow-disks-delay-elections.md) |
| O118 | `status` exits with 0 for a rejected or long silent member. | No fix exists for the exit codes. A rolling restart still forgets a failed host. | [O118, O119](bug-o119-stop-after-killed-client.md) |
| O119 | `stop` fails after a non-owner's kill. | Fixed if its host has another member. Otherwise no fix exists, and `status` now names it beforehand. | [O118, O119](bug-o119-stop-after-killed-client.md) |
| N81 | Shared memory is lost while a full disk's log is compacted. | No fix exists without space for a second copy. | [Full log](bug-new-full-log-lost-with-ring.md) |
| K61 | The 1,024th recovery of the voters is refused. | Open, not tried: it needs wider epochs in every record. | [K61](bug-k61-epochs-after-many-recoveries.md) |

## O63: why a clean stop cannot lower the quorum

[Stamps](../decisions/restored-directories.md) now reveal file copies, so the rule "two of three stopped voters with valid stamps may resume" was considered again.
On Monday night A, B and C stop. On Tuesday C is absent, and A and B resume by that rule, trade and stop. On Wednesday A is absent, B starts on Monday's volume snapshot, and C returns.
B and C have what A and B had on Tuesday: two valid directories of Monday's stop. They resume, and Tuesday is lost with one old directory, which the guarantees forbid.

Only one fixed pair may resume safely, which amounts to dropping the third voter at the stop. That helps for one of the three hosts, and costs the tolerance of the first crash after each start. It was not built.

## Two mechanisms that no test covered

A review removed both without a failing test. Each now has one that fails without it.

| Mechanism | Test |
| --- | --- |
| `LogFollower` replaces a patch that its replica refuses by a snapshot. | `CatchUpTest.patchThatTheSinkRefusesIsReplacedBySnapshot` |
| An imported copy opens no earlier than its source's purge time. | `CopySwitchTest.importedCopyIsNotReadBeforeThePurgeTimeOfItsSource`. It shows the refusal; the store's purge mark, which is imported too, also guards the deleted keys. |
