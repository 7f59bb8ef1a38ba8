# Each clean nightly stop leaked every open allowance

**Found by** independent, model-run testing of release 0.4.

**Symptom.** After three nights, 158,422 of a headroom of 900,000 was held, and closing orders were refused under a reduce-only halt. `Grid.close` leaked them too.

**Cause.** Closing an allowance takes an update, and an application learns of the stop only after the last one.

**Fix.** `stop` changes a cluster value, on which every live holder closes its allowances and opens none for a minute. It waits until none is left or none has ended for 3 s, and names the holders that remain.
A dead holder's stays held, because it may cover unrecorded orders. `Grid.close` first runs close hooks, and the checker adds one.
Revoking them, as suggested, was not built: a gateway opens another allowance as soon as it notices a revocation, so it would race with the stop.

**Cost.** `stop` joins the cluster once, which takes about a second, and waits 3 s more if a holder is dead. If it then stops nothing, orders go to their owners for a minute. `Grid.close` waits up to `update_timeout` for an unavailable book.

**Test.** `ControlCommandsTest.stopFreesAllowanceOfLiveHolder`; `AllowanceLifecycleTest.closeOfMemberRecordsOrdersAndFreesAllowance` and `onlyLiveHoldersFreeTheirAllowancesAndNoneOpensAnother`.
