# Late writers make their host import its copy again

- **State:** Partly fixed.
- **Found by:** model-run measurement of release 0.4 on 60 hosts: 251 takeovers and 6,813 imports of a partition in one run.
- **How it showed:** A host that was short of CPU time imported its whole copy again and again, which kept it short.
- **Cause:** A silent standby was replaced as soon as a silent writer, although both only waited for a core. A successor that already had a copy lost its role to one without. A writer that was not running counted as cut off from the cluster.
- **Fix:** A successor with a copy keeps its role, a standby is replaced only after a second or more, and only a running writer can count as cut off.
- **Test:** `HostCopyTest.longStallsOfTheWritersStartNoImport`, which had 18 imports before and has the 6 of the start. `standbyThatStaysPausedIsReplaced` and `thirdProcessTakesOverIfBothWritersStayPaused` keep the replacements.
- **What is left:** Runs on 60 machines with starved hosts still imported 388 to 693 partitions in 30 s. The cause is not traced.
