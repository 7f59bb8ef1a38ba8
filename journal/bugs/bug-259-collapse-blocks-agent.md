# `MADV_COLLAPSE` can block the agent beside a real-time thread

- **State:** Open.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** With that wait mocked at 950 ms, the agent paused for a second during an import.
- **Cause:** The call waits for a worker on every core, under the lock that the agent takes to grow its copy.
- **Direction:** Not attempted. It should run outside that lock.
- **Test:** `BlockedCollapseTest` is expected to fail. A seccomp filter on one of its threads holds the call.
