# O79: a dead holder's allowance stays held until an operator releases it

**Found by** the project's own reading; release 0.4 admitted it.

**How it shows.** A holder that is no gateway dies. Its headroom stays held, and its book refuses closing orders under a reduce-only halt as `ALLOWANCE_UNCONFIRMED`.

**Cause.** `tryReserve` returns before anything leaves its process. A holder that died idle, and one that died just after it sent orders for its whole allowance, leave the same rows. Only the venue can tell them apart.

**Fix.** None is possible within the grid. The options were compared by reasoning:

| Option | Result |
| --- | --- |
| Release it after a timeout, or when its member is removed | Its working orders then count nowhere, so later orders pass the limit. |
| Write each order to shared memory or a file first | A sibling could record them after a process's crash, but not after its host's. |
| Record each order before it is accepted | That is `reserveOrder` without an allowance. |

Where the venue's knowledge arrives, the release is automatic: a gateway frees its predecessor's at each statement, and so does [a statement file](bug-268-statement-file-keeps-allowance.md). [A clean stop](bug-267-nightly-stop-leaks-allowances.md) closes all.

**Test.** `KnownOrderIssuesTest.allowanceOfDeadHolderIsReleased`, expected to fail.
