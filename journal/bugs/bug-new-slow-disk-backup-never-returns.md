# A backup with slow syncs never returned under load

- **Found by:** independent model-run testing of the core.
- **Symptom:** With syncs of 150 ms and steady updates, most partitions lacked a backup 95 s after a short pause, and another member's
  `close` ended as `FAILED` at `leave_timeout`.
- **Cause:** A learner was ready only if it had saved the entries of 100 to 200 ms ago. A slower disk keeps pace, but never meets that.
- **Fix:** Acknowledgements also carry the received index. A learner that has saved an entry of the epoch, and has received the recent ones,
  becomes a backup if one is missing or a replica leaves. Taking a primary role still needs timely saves, except in a leave.
  The first version applied to every move, which caused [a regression](bug-new-slow-joiner-endless-handoff.md).
- **Other options:** A longer interval only moves the limit, and promotes learners that still fetch the log. The commit index follows the
  faster backup, so the slow one would never reach it either.
- **Failed attempt:** A first test with sparse writes to four partitions passed without the fix.
- **Cost:** 8 bytes in each acknowledgement.
- **What remained:** If all disks were that slow, primary roles returned only when the load paused. See [O107](bug-o107-slow-disks-delay-elections.md).
- **Test:** `DegradedHostTest.backupWithSlowSyncsReturnsUnderLoadAndLetsAnotherMemberLeave`. With real processes, the backups returned in
  1.4 s and the `close` took 7.1 s; with four slow hosts, 4.0 s and 3.1 s.
