# Admitted losses and wrong answers of the core

Release 0.4 admitted these. Each was read again beside its earlier entry; none was changed.

| Id | What happens | State |
| --- | --- | --- |
| O1, O2 | Several directories are restored from volume snapshots, or from copies without a stamp, and no member knows a later state. | No fix exists: the members see [the same files and messages](../decisions/guarantee-assumptions.md) as at an ordinary restart. The case in which a member did know, and its copy was still used, is [fixed](bug-305-restore-imports-discarded-copy.md). |
| O6 | Every replica loses its files, and every member is then killed. | `stop` refuses and `close` [saves the rows](bug-007-all-files-lost.md). A member could save them as soon as it notices, which would shorten the window but not close it. That was not tried. |
| O7 | Shared memory is lost while an upgrade compacts a full disk's log. | No fix exists without space: the [only alternative](bug-new-full-log-lost-with-ring.md) is to refuse the start. The loss is detected. |
| O9 | Virtual machines without `host_name` share hardware. | No fix exists: [a guest cannot learn that](bug-k11-shared-hardware.md). |
| O12 | A member loses both `node` files and both `recovery` files. | Nothing then says [which cluster the log is from](bug-081-missing-node-files.md). It is set aside, not deleted, and the other replicas have its updates. A further copy would only raise the number of files. |
| O17 | `init` runs on erased seeds while all other members are absent. | No fix exists: [that is a first installation](bug-077-second-init.md), as far as the seeds can see. |
| O19 | A recovery of the voters directly follows a restore. | The absent voters [may have committed any later state](bug-new-recovery-adopts-discarded-history.md), so a member with one cannot be told from a legitimate one. Refusing all such members was not tried. |
| O47 | Two threads share a `Row`, and one's whole read falls between the other's getters. | No fix exists: [a correct handover makes the same calls](../decisions/shared-objects.md). |
