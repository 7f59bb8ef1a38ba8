# An upgrade with one absent owner opened no partition

**Found by** independent, model-run testing of release 0.4.

**Symptom.** Five of six owners started with a release that had dropped three processor versions. No partition opened, `status` reported a possible loss, and `accept-loss` timed out.

**Cause.** The absent owner kept the old versions required, so none of the five became an owner.

**Fix.** Once the wait for restarts has ended, a cluster whose owners are all absent, and are fewer than the running holders of replicas, requires what half of the running members have. A cluster without any owner already did.
Retiring the dropped versions in the risk model would have fixed only this release's processors.

**Cost.** Until those 3 s have passed, `status` still gives the wrong reason.

**Test.** `OwnerEligibilityTest.fullRestartOnTheNextVersionNeedsNoAbsentOwner`. For those 3 s, `OpenRestartIssuesTest.statusReportsNoLossWhileUpgradeAwaitsAbsentOwner` is expected to fail.
