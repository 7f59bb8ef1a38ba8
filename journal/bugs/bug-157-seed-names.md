# Bug 157: commands failed with some seed names

**Found by** independent model-run testing of the process's environment.

**How it showed.** On a seed whose own name resolves to 127.0.1.1, a command bound loopback and reached nobody. With members on
IPv6 and names of both families, it got no answer.

**Cause.** The first is [bug 130](bug-130-lowest-seed-without-route.md). In the second, a command takes the family of its
`bind_address`, whose default is IPv4.

**Fix.** That of bug 130 for the first. For the second, a command with the default address asks over IPv4, and after 1 s also over
IPv6, each with its own socket. It takes the family of the addresses that the members advertise. `--local-address` also selects the family.

**Other options.** Both families' addresses in one seed list would count every seed twice, and half of them as silent. The family that
answers is not enough, since a member on `[::]` answers over both. Nor is the member list, which is empty before `init`: that first fix left
`init` failing for such members. So each reply now carries its sender's advertised address.

**Cost.** With such names, one more round trip, and 1 s more if the members use IPv6.

**Test.** `SeedConnectionTest.prefersInterfaceThatReachesOwnSeedAndOthers`, `DualStackSeedTest`.
