# Bug 152 (open): in the upgrade from `f4c13b4`, new IP addresses count as a move

**Found by** independent model-run testing of the operator's commands.

**How it showed.** Three directories with stable DNS names and new IP addresses all took new node ids, and waited for
`accept-loss`. No data is lost.

**Cause.** Format version 1 stores IP addresses and no names.

**Fix.** None. Upgrade on the old IP addresses, or run `accept-loss`.

**Failed attempt.** Trusting a DNS name at the first start made the test pass. But a copy in a test environment, under a name of its own,
then took the node id of its running original, whose addresses it also knows. The two cases have the same files and the same `host_name`,
and differ only in a name that the files do not hold. So no rule can tell them apart.

**Other options.** Silence at the old addresses proves nothing, since the original may be stopped or cut off. Accepting the loss
automatically when every voter has moved would start a second history on any set of copies. An outage that one command ends is better.

**Test.** In `UpgradedAddressTest`, `keepsNodeIdWhenItsNameHasNewIpAddress` is expected to fail, and `copyWithOwnNameTakesNewNodeId` refuted the attempt.
