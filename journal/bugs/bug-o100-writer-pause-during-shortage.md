# O100: a writer's pause during a shortage of CPU time makes reads remote for up to 8 s

- **State:** Not a fault of the default settings. Unchanged with `standby_copy=false`, or if the standby pauses too.
- **Found by:** the work on [starvation](../decisions/starvation.md#the-writer-of-a-hosts-copy), which stated it as a cost.
- **Measured:** In simulation, both writers paused for 380 of every 400 ms for 10 s, and then the leader paused for good. Reads were refused for 252 ms. A standby does not wait for the doubled timeout, only for the relay's.
- **Why the rest stays:** The timeout reaches 8 s only after silences of 0.25, 0.5, 1, 2 and 4 s without 500 ms of recovery between them. So it is at most twice a silence that the host has just had.
  Any lower bound starts an import for each silence beyond it, which the fixed 250 ms did 4,599 times in 7 minutes. No lower bound was run. The thread's state in `/proc` could tell a pause from a wait for a core, but not across containers.
- **Test:** `HostCopyTest.standbyRelievesPausedWriterAlsoAfterAShortageOfCpuTime`.
