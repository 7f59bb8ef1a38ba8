# Bug 152 (open): in the upgrade from `f4c13b4`, new IP addresses count as a move

**Found by** independent model-run testing of the operator's commands.

**How it showed.** Three directories with stable DNS names and new IP addresses all took new node ids, and waited for
`accept-loss`. No data is lost.

**Cause.** Format version 1 stores IP addresses and no names.

**Fix.** None. Upgrade on the old IP addresses, or run `accept-loss`.

**Other options.** Trusting any DNS name at the first start would fix it. But a copy in a test environment, which has DNS names
too, has exactly the same files and would then take its original's node id and contact that cluster. An outage that one command
ends is better than that.

**Test.** `UpgradedAddressTest` is expected to fail.
