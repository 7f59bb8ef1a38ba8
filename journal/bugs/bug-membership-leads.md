# Leads in membership that have no fix

Independent model-run review and testing listed these. Simulated runs have no CPU contention and few rows.

| Lead | Check | Result |
| --- | --- | --- |
| An owner that only its own host reaches is proposed repeatedly | 8 simulated layouts of `required_backups` + 1 hosts | No update failed; the longest took 318 ms. |
| A process fails after each admission | 150 simulated restarts on 2 hosts | The cluster became healthy afterwards. |
| K35, K36, K39 | 30 simulated hosts: a leave, two crashes, three restarts, and a split of 4 s | No update failed, and the longest took 56 ms; none was sent during the split. This says nothing about full load. |
| A new owner misses `BLOCKING_CALLS` | Reading | It is repeated with each state, and a handoff takes several. If all are lost, the call ends one more member. |
| A member answers a stop request, and then exits | Reading | `stop` waits for each member's report, and otherwise exits with 1. |
| All receipts of an idle caller are lost | Reading | Its results stay in memory until its next request. No answer changes. |
| A rolling restart forgets removed members | Reading | True, but no answer depends on it: only operator commands use the list. `status` then no longer names the failed host, whose roles were rebuilt, and still reports missing backups and too few hosts. |
| A rolled-back state names only the first member that revealed it | Reading | No further bug. If the operator then restores a second backup, which includes that member's state but not a later one's, a client of the first restore does not stop it. That client has never seen the later updates, so this is [bug 74](bug-074-old-directories.md): the later member reveals the second restore when it starts. |
| A member that runs through a restore ends the restored members, as if the restore had been undone | 120 simulated restores | It was always ended first. It would have to be cut off from the voters, but not from another member. |
| An outage of 24 s, seen once with 11 hosts, `two_hop` and a series of kills | 3 runs of real processes, with 7 kills each, 1.5 to 7 s apart; 175 simulated runs with 8 kills or power losses each, half of the runs with restarts | Not reproduced: the longest outage was 1.0 s, at a low load, and 0.22 s in the simulator. Untried: large partitions, which would be [bug 97](README.md). |
| Admission notices take no detour | Real processes, with the link from a joiner to the coordinator cut | It joins in 2 s. A conflicting joiner fails only at `join_timeout`, but with the right cause. |
| Operator, catalog and recovery messages take no detour | Real processes, with the link from the command to the coordinator cut | A command is no member and has no routes. `status` names the member and a firewall, `accept-loss` changes nothing, and `stop` reaches the coordinator in heartbeats. `catalog` exits with 2 because no coordinator answers; run it on another host. |
| The fix of N53 delays the reaction to one lossy host | Real processes, 5 hosts, 30% loss | Not shown: the outage was 2.0 to 4.7 s in 5 runs, against 1.9 to 3.9 s in 3 runs before. |
| A restarted non-owner becomes a backup again | Reading | `FailoverPlanner` now skips it. |
