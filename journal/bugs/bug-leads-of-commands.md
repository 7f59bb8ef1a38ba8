# Leads about the commands, position files and the risk model

Independent model-run testing listed these without trying them. The verdicts come from reading the code and the named tests.

| Lead | Verdict |
| --- | --- |
| A repeated `CORRECT_QUANTITY` undoes a fill; a fill that reaches the file's quantity counts as no difference | Fixed as [bug 32](bug-032-correction-undoes-fill.md). `RepeatedImportTest.fillThatReachesQuantityOfFileFailsImport` |
| Two files under one name | Fixed as [bug 31](bug-031-overlapping-imports.md). |
| An export omits `hasOrders` | Fixed as [bug 37](bug-037-restored-book-ignores-exposure.md). |
| `run` follows a link under its predictable directory name | Fixed as [bug 88](bug-088-run-directory.md). |
| A fill's effect on the mark is checked on one side; price and mark have opposite signs | Fixed as [bug 58](bug-058-mark-effect-not-reserved.md). `MarkEffectTest.checksSellThatRaisesMarkOnBuySide`, `checksPriceWithOtherSignThanMark` |
| The correction of an old trade replaces a newer mark | Fixed as [bug 59](bug-059-correction-sets-mark.md). |
| A leave that reaches `leave_timeout` ends as `CLOSED` | Fixed as [bug 112](bug-112-leave-without-handover.md). |
| After the upgrade, a halt of all books omits those that the previous release traded | [Bug 41](bug-041-upgrade-halts-no-book.md). |
| After a rolling restart, no member lists a failed host | The manual says so. `status` still counts missing backups from the partition table. |
| Import reads `-` in the side column as short | Intended: it pairs with `+`, and a position without a side is refused. |
| A limit correction recreates a lost book without its positions | Fixed: [its file](bug-new-correction-after-loss.md). |
| The recovery of the voters clears a detected rollback without naming it | Fixed: [its file](bug-new-rollback-across-recovery.md). |
| An import fails because a trade created a position with the file's values, and its repetition exits with 0 | The cluster then equals the file, exactly as if the file included that trade. The failure has named the remedy, and applications that wait for the name cannot cause it. |
| A run that pauses before its claims overwrites after a later one of another name | It has read and written nothing that counts, so it equals a run that starts later. No order of the starts is visible to the cluster. |
| An upgraded backup that lacks a round trip of `1d28820` or earlier has the same `executions_checksum` | Confirmed by reading, and not fixed: those releases stored no checksum of their fills, and the ids are in a table that no scan has. It needs a resend of both fills within their retention. |
| After the upgrade, `get` shows the earlier release's open amounts until the book's next tick or reservation | Not run. It shows the stored row; no check uses those amounts before it has migrated them. |
| A full log is compacted only at the first start of an upgrade | Fixed (O85): [a later start repeats the move](bug-new-full-log-lost-with-ring.md) that the first could not make. |
