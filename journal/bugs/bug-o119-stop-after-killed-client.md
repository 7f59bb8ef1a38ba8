# O118, O119: `status` and `stop` disagreed about a failed member

Admitted by release 0.4.

**Symptom (O119).** A non-owner was killed. `status` did not mention it, and `stop` then exited with 1, when it was too late for `--assume-exited`.

**Cause.** The only evidence of an exit was a closed port, which [a firewall causes too](bug-new-stop-with-rejecting-firewall.md). `stop` did not accept it, and `status` hid the member because of it.

**Fix.** A member of the same host has real evidence: the kernel releases the lock on the ring file when its process ends. Members now record that for failed siblings, and report it to commands.
`stop` treats such a member, owner or not, as if it were named in `--assume-exited`. For any other closed port, `status` has a warning that names the option.

**What remains.** A process that is alone on its host has no witness, so `stop` exits with 1 unless it is named. The evidence is also missed if a new process deletes the ring file within the 250 ms before the failure is committed.

| Option | Why not |
| --- | --- |
| Accepting the closed port of a non-owner | That is the earlier bug: exit code 0 while a member runs. |
| Refusing to stop until the member is named | An unattended nightly stop would leave the logs unsealed before the power-off. |
| Binding the port from the command | It proves nothing behind a port mapping, and can make a restart fail. |

**Test.** `FailedClusterCommandsTest.stopSucceedsAfterKillThatMemberOfSameHostConfirms`, with a real process, and `namesFailedNonOwnerOnlyWhileItMayStillRun`. Both cases were also run with the commands as processes.

## O118

| Part | State |
| --- | --- |
| A firewall rejects a running member's packets, and `status` exits with 0 | No fix exists: all packets equal those after a crash, for which 0 is right. The message names both causes, and says "exited" alone only with evidence. |
| Exit code 0 an hour after a silent member's removal | Unchanged. It stays a warning, and no update of the cluster fails. A retired host sends the same silence, so exit code 1 would never end. |
| No coordinator | `status` exits with 1. The meters keep their last values, and `coordinator_known` is 0. Unchanged: removing the series would resolve the alerts that were already firing on them. |
| A rolling restart forgets a failed host | Not fixed. Keeping it in the cluster state would need a command that retires a host, or `stop` would ask for it for ever. Missing backups and too few hosts are still reported. |
