**Not shipped.** The code is in commit `3e56d581`, and has not passed the whole test suite.

# Four small changes of the update path

**Not shipped.** Two look worthwhile, but lack repeated runs and a run of the random simulation.

## Problem

Each owner's agent takes 0.75 cores in `medium.yaml`, which causes the latency tail.

## Method

Four owners on 4 shared vCPUs, untuned, with `process_crash`, a tick of 2 ms, a release delay of 15 ms, 500,000 positions, 150,000 updates/s and no
read load. Flight Recorder sampled the agents' Java code every 2 ms. **There are two old runs and one new run, which has all four changes.**
The compilers still took 0.39 to 0.51 cores, so the totals show nothing. Each change is judged by its own stage's share of the samples.

| | Old | New |
| --- | --- | --- |
| CPU time for each update, us | 16.0, 17.6 | 16.3 |
| Update p50, ms | 26.3, 29.4 | 24.0 |
| Update p99, ms | 59.8, 83.9 | 39.6 |
| Allocation for each update, bytes | 431, 440 | 419 |
| Expiry sweep | 3.7%, 4.1% | 0.9% |
| Backup apply, with `DiskHealth` | 14.7%, 14.7% | 18.2% |
| `UpdateAgent.doWork` | 7.8%, 6.5% | 6.8% |
| Processor calls | 16.8%, 16.0% | 16.2% |
| Of all samples, `ExecutionLog.appendEntry` | 3.6%, 3.0% | 2.9% |

## Options

| Change | Result |
| --- | --- |
| After a sweep that leaves no expired row, writes start none until the next `MAINTENANCE` entry, snapshot or patch | Saves about 3% of the agent's samples. |
| The release time is `max(now, lastClosed + 1)`, and the same frame closes `now + releaseDelay` | One tick less by calculation, which the p50 agrees with. It has [shipped since](../decisions/release-delay.md#the-release-time). |
| `DiskHealth` reads the log's end instead of the state | No CPU gain. See below. |
| `RequestChannel` caches the release time of its oldest update, and loads no update before it | No visible gain on owners. Members without a role were not measured. |

**A wrong guess.** `DiskHealth` calls `Replica.getState`, which applies each backup's entries alone and before the acknowledgement, so `BackupApplier`
gets almost no work. I expected its batches to be cheaper, but the stage grew. Perhaps the entries have left the cache by then. The earlier
acknowledgement may be a part of the lower p99; that was not separated.

## Not built

- **Smaller guard handles.** A kept handle must throw, so each call needs new objects. By their fields they have 40 or 48 bytes, because they inherit the
  state of `AccessGuard`. A handle of 16 bytes needs a class outside `ValueBuffer`, to which the API casts its arguments.
- **A cheaper execution log.** In a run of `budget-update.yaml` it was over half of a fill's processor call: 3.3% of the samples, of 6.0%.
  That excludes applying and replicating its row.
