# A paused writer did not count its own expiry

- **Found by:** `HostCopyTest.takeoversEndIfEveryWriterIsStarved`, after an unrelated change of the packets. On the unchanged code, its bound of 4 takeovers held for 2 of 12 seeds.
- **Cause:** Each process doubles the writer's timeout at every expiry that it sees. A paused writer sees none, so after waking it replaced its successor with a shorter timeout than its siblings.
- **Fix:** A writer that wakes and finds itself replaced counts one expiry. The bound then held for 11 of the 12 seeds, and the other had 5 takeovers. Before, there were up to 7.
- **Test:** That one, which failed without the fix at that commit.
