# `MADV_COLLAPSE` blocked the agent beside a real-time thread

- **State:** Fixed in the member. One wait for each copy remains in the kernel.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** With that wait mocked at up to 950 ms, the agent paused for 986 ms during an import, and primaries moved.
- **Cause:** The call waits for a worker on every core. It ran under the lock that the agent takes to grow its copy, and the agent made it too if it was ahead of the populator.
- **Fix:** Only the populator collapses, without that lock. An agent that is ahead takes small pages, which the populator collapses later. After one call of over 200 ms, the mapping makes no more.
  The script's longest pause is now 61 ms, with one delayed call and no change of a primary.
- **Wrong guess:** that leaving the lock suffices, which is all that the mock shows. By the kernel's source, `madvise_collapse` waits while it holds the process's `mmap_lock` for reading, so any `mmap` waits too.
  An import also waits for the populator, and would take a second for each 2 MiB.
- **Rejected:** No collapse at all. [Small pages](../decisions/host-copy-layout.md#growth) take 6 times as long to allocate, and 25 times as long for a reader's first touch.
- **What remains:** By reading, the first wait delays an agent that outgrows the 4 to 16 MiB that are mapped ahead, or closes that copy. No real spinner was run, because it blocks every process of a shared machine.
- **Cost:** After such a wait, the rest of that copy has small pages. An import may take 50 ms longer. From three alternating runs with 600,000 rows:

| | Before | After |
| --- | --- | --- |
| Share of the copies in huge pages, in the writer, the standby and a reader | 100% | 100% |
| Filling them, s | 12.2, 10.3, 10.5 | 10.8, 10.7, 10.5 |
| From a standby's kill to the end of the next one's import, s | 0.74, 0.67, 0.74 | 0.79, 0.72, 0.78 |

- **Test:** `BlockedCollapseTest`. A seccomp filter holds the call, now also on the thread that grows the copy.
  `firstHugePageIsPopulatedWithoutBlockingInCollapse` is expected to fail. It shows only the blocked call: the filter holds no `mmap_lock`, and a real spinner needs privileges.
