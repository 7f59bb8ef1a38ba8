# A partition waits for a moved replica that has left

- **State:** Open. `DirectoryCasesTest.recoversAfterMovedReplicaLeavesWhilePrimaryRestarts` is expected to fail. It scripts the trace below, since a later change of the protocol altered the seed's faults.
- **Found by:** Simulation seed 170428 at `c312474c`, through the check that service returns. No answer was wrong.
- **Trace:** Partition 1 has a primary and two backups. One backup's directory is moved at 234 ms, and rejoins as a new node. The primary is killed at 461 ms, before that backup is replaced.
  The moved member leaves for good at 851 ms. The restarted primary and the other backup cannot prove that their logs have the last updates, and name the old node as absent.
- **Why it is open:** The refusal follows [the manual's rule](../../docs/operations/recovery.md#when-an-operator-is-needed), but the simulator's fault model promises recovery with one moved directory and any number of crashes.
  Either the leave should wait until no partition needs the moved log, or the model should count that leave as a lost disk. I did not establish which, and left the check as strict as it was.
