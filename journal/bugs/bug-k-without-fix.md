# Documented limits that have no fix

Independent model-run testing listed these from the manual. Each was examined by reading the code; none was changed.

| Id | What happens | Why it stays |
| --- | --- | --- |
| K14 | Two threads share a `Row`, and one's whole read falls between the other's two getters. | A correct handover through a lock or a queue makes exactly the same calls in the same order. Only confinement to one thread could refuse it, and that breaks the documented handover. See [shared-objects.md](../decisions/shared-objects.md). |
| K25 | A fill that is resent after the retention is booked twice. | Ids cannot be kept for ever in memory. The retention is the user's setting, and rows no longer expire early. |
| K26 | A new trade that reuses an execution id, instrument, side and quantity counts as a duplicate. | For the fill and trade processors it is the same call as a resend. The report processor has the order and `CumQty` to tell them apart. |
| K29 | A processor reads a row that is stored under another routing key, and gets zeros. | A row's address is its routing key and its key. Under the processor's routing key that row is absent, and `exists()` says so. No promise is broken. |
| K31 | In a book that has never had an order, `RESERVE` ignores the exposure. | That is the documented rule (RM4) for books whose limit is a plain counter. Counting the exposure would refuse their ordinary use. |
| K47 | A call that never returns ends its member, and two such calls can end the voters' quorum. | Java cannot stop a thread, and that thread is the only writer of the member's rows. A quorum of three does not survive two losses. |
| K48 | Calls that start on several primaries at once block them all. | No member can know that a call will not return before it has run for a while. Preventing it would serialize a processor's calls across the cluster. |
| K52 | An `OutOfMemoryError` on a member's thread ends the member. | It can strike between any two stores of the protocol's state, so continuing could give wrong answers. To the cluster it is a crash, which loses nothing. |
| K66 | A clone of a running process repeats its AES-GCM nonces. | A clone has the same memory, and gets no signal that it is one. It also has its original's member id and address, which no deployment supports. |
| K78 | `status` exits with 0 an hour after a silent member's removal, and without a coordinator the meters keep their values. | Updates succeed then, the member stays listed as down (O3), and the meters promise what the member last learned (E1), beside `coordinator_known`. |
| K80 | An import keeps a tick of the last minute instead of the file's mark. | The tick is newer, the output says so, and `--overwrite` takes the file's. |
