# Four reproductions that had to change with their fixes

The testers' scripts are not in this repository. Four of them cannot run unchanged on the fixed code, so copies were changed. No
limit or assertion is looser.

| Bug | Why the original fails | Change |
| --- | --- | --- |
| 62 | It waits for an order to expire over a reboot of 9 days, which no longer counts ([bug 82](bug-082-clocks-ahead.md)). | The hosts do not reboot: a preloaded library advances the wall clock and `CLOCK_MONOTONIC_RAW`, and the stop comes 2 s after the order's close. It must also intercept `dlsym`, because the foreign linker looks in libc directly. The copy still shows the bug on `1d28820`. |
| 84 | It repeats a release without an id. | Both submissions pass the same `updateId`, as the script's own comment asks. |
| 87 | It expects the member to exit before `init` does, but `init` now refuses the secret at once. | It waits up to 15 s for the member's exit code. |
| 116 | Its container has no `host_name`, and so counts as one host with a named member of its machine (bug 3). | The container sets `host_name`. Its kernel host name and device number still change at each restart. |

A second reader ran the copies: those of 62, 87 and 116 still show their bugs on `1d28820`, and that of 84 shows it without an id.

The script of bug 80 passes, but no longer reaches its case: it waits for manifests that lag the log. A new one cuts the last batch from
both logs. `4c25034` lost the row in 1 of 2 runs, and the fix waited for an operator in 3 of 3.
