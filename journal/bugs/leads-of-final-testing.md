# Leads from the last testing of 0.5

Independent, model-run testing of `06d6c63c` found 14 bugs: 700, 720 to 727 and 740 to 744. Testing their fixes found 13 more, 800 to 807 and 820 to 824, and testing those fixes another 5, 860 to 864.
Fixes had caused 9 of the 18: 800, 801, 803, 807, 823, 824, 860, 861 and 863. No tester has tried the fix of 864.
The core lost nothing, and served no old value, in 2.5 million recorded updates and 3.8 million recorded reads. **The testing did not reach a round without a find.** Nearly all were in spreads, the FIX transport and repeated imports.

These were not isolated or not tried:

| Area | Lead |
| --- | --- |
| Spreads | Three legs, or ratios other than 1. Legs that are booked again while another summary is pending. After random loads, one book of each of two runs had 10 too much reserved. Balanced totals outlast an upward replacement, whose old ratio may complete a summary early if the legs are undeclared. |
| Gateway | `close` stops the lag monitor before it suspends the books. The notice of a lag's end may overtake a failed suspension. A SOCKS proxy. The write that resumes reads waits behind others, so a venue that stops reading while its own write blocks could stall the session. An extra SOH after each message would be a lasting lag. |
| Order checks | The forwarded reads of `SharedSum`, with hundreds of books and a stale copy. |
| Exports | A book without a limit gets no flag for its open orders. An export's automatic halt may be lost when a halted standby resumes. |
| Imports | A file older than the retention has its cutoff clamped. A half-replaced, halted book may accept its own export with `--overwrite`. Clock skew on the command's host. |
| Restores | `--confirm-loss` with `--book` alone may leave a change of the hierarchy incomplete. Two concurrent restores. |
| Network | A router that drops a whole `UDP_SEGMENT` message also drops the short packet after a long one. With such a filter and 300 partitions, a restart beside a host with a small MTU had not joined after 25 s; before [the fix of 600](bug-600-long-heartbeats-exceed-mtu.md), it had in 3 to 10 s. |
| Network | In a large cluster with a small MTU, repeated heartbeats could exceed `FragmentStore`'s 32 assemblies. |
| Core | O166, O175, O176 and O181, which suggest outages. Real cgroup limits, clock drift and steps of the wall clock. |

A filter by length on loopback sees a whole segmented message. It needs `ip link set lo gso_max_segs 1` to act like a wire; without that, a tester reported a regression that was none.

## Second reading of the changed tests

| Test | Verdict |
| --- | --- |
| `GatewayPipelineTest`, `StatementCheckTest`, `DepartureTest`, `DegradedHostTest`, `FirmControlsTest`, `ExportStateTest`, `RealFileTest` | As strict, or stricter |
| `HeapExhaustionTest` | Stricter about exceptions. It had lost the check that a future gives up only at its timeout, which is restored. |
| The tests of 680 to 682, `SpreadOrderTest`, `SocketBacklogTest`, `PositionCutoffTest` | As strict |
| Two new cases of `GatewayGapTest` | They passed with their fix removed, because a heartbeat arrived within their timeout. With `HeartBtInt=3600` they fail. |

`LostFilesTest` again overwrites a segment only once, which [an earlier reading](second-reading-of-late-0.5-tests.md) had asked for.
