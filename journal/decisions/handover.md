# Handing over roles

## Problem

`hasAllBackups` counted running backups, loaded or not, and a leave could make a loading backup the only one. A leaving owner kept
its primaries until its replacements had loaded. With a large book, `leave_timeout` ended that first, and the leave became a crash.

## Choices

- **A backup stays in the learner list until its primary reports it as caught up.** A separate field would have needed a new stored
  format of the cluster state. No move removes a replica while a backup of the target loads. Only the simulator has tested this.
- **Primaries move first**, to backups that have caught up. That replaced a special case for cut links, and costs one more epoch.
- **The timeout counts from the last progress:** a role has moved, or a loading member announces a higher chunk count. Only a new
  maximum counts, so a snapshot that restarts forever cannot block `close`.
- **The coordinator logs each primary change with its reason.** The log's thread formats it, so no failover waits for that.

## Results

Four untuned JVMs on 3 saturated cores held 2 million rows, half in one book, whose primary closed. `leave_timeout` was lowered to
2 s to stand for a larger book. The builds alternated. The changes were measured together; each of the first two rows shows one.

| | Before | After |
| --- | --- | --- |
| Until it has no primary role, ms | 2,649; 2,566; 2,769 | 303; 292; 350 |
| `close`, ms | 2,113; 2,146; 2,155, all failed | 5,639; 5,443; 6,064, none failed |
| Longest stall of another host, ms | 709; 667; 782 | 658; 514; 519 |

The target for the stall is 50 ms. The remaining stall was not traced.
