# Bug 157: commands failed with some seed names

**Found by** independent model-run testing of the process's environment.

**How it showed.** On a seed whose own name resolves to 127.0.1.1, a command bound loopback and reached nobody. With members on
IPv6 and names of both families, it got no answer.

**Cause.** The first is [bug 130](bug-130-lowest-seed-without-route.md). In the second, a command takes the family of its
`bind_address`, whose default is IPv4.

**Fix.** That of bug 130. **The second case is open**: give the command a member's settings, or IPv6 literals as seeds.

**Other options.** A command would have to try one family after the other, each with its own socket. Not built.

**Cost.** None.

**Test.** `SeedConnectionTest.prefersInterfaceThatReachesOwnSeedAndOthers`; `asksBothAddressesOfDualStackName` is expected to
fail.
