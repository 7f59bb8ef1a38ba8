# Documented limits of the API that have no fix

Independent model-run testing listed these from the manual. Each was examined by reading the code; none was changed.

| Id | What happens | Why it stays |
| --- | --- | --- |
| K14 | Two threads share a `Row`, and one's whole read falls between the other's two getters. | A correct handover through a lock or a queue makes exactly the same calls in the same order. Only confinement to one thread could refuse it, and that breaks the documented handover. See [shared-objects.md](shared-objects.md). |
| K29 | A processor reads a row that is stored under another routing key, and gets zeros. | A row's address is its routing key and its key. Under the processor's routing key that row is absent, and `exists()` says so. No promise is broken. |
| K47 | A call that never returns ends its member, and two such calls can end the voters' quorum. | Java cannot stop a thread, and that thread is the only writer of the member's rows. A quorum of three does not survive two losses. |
| K48 | Calls that start on several primaries at once block them all. | No member can know that a call will not return before it has run for a while. Preventing it would serialize a processor's calls across the cluster. |
| K52 | An `OutOfMemoryError` on a member's thread ends the member. | It can strike between any two stores of the protocol's state, so continuing could give wrong answers. To the cluster it is a crash, which loses nothing. |
| K66 | A clone of a running process repeats its AES-GCM nonces. | A clone has the same memory, and gets no signal that it is one. It also has its original's member id and address, which no deployment supports. |
