# K56: a cold start with one lost disk needs an operator

**Found by.** The seeded simulation: 1,036 of 100,000 seeds needed an operator with data lost on at most one host.

**Why it stays.** An update is acknowledged by the primary and one backup. If one of those two has lost its disk, the other is the
only holder, and a restarted replica cannot prove that its directory is not an old copy. The survivors' files are the same in
"one disk lost" and in "one disk lost, and the other holder restored from a backup". Opening by itself would therefore roll back
the second case silently, which the guarantees forbid. No promise is broken: the partition is refused, and `accept-loss` loses
nothing (`StorageFaultCasesTest.noAcknowledgedUpdateIsLostWithAnyOneDamagedDisk`).

**What has narrowed it.** Fewer faults now make a log incomplete: failed syncs (bug 2), a power loss without a ring file (bug 9), a
deleted ring (bug 10), and lost node files (bug 81).
