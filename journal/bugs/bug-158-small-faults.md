# Bug 158: five small faults

**Found by** independent model-run testing of the process's environment.

**How it showed.** (a) A tmpfs of the documented 40 MiB was 60 KB too small. (b) An `openssl.cnf` without a usable provider failed
the join. (c) Port 0, or a loopback `advertised_address` with remote seeds, only timed out. (d) With a secret, a cleaner thread
outlived `close`. (e) Log records name `LogQueue` as their source.

**Cause.** (a) Headers were not counted. (b) The library counted as available if it loaded. (c) Nothing checked them. (d) The
cipher had its own `Cleaner`. (e) The JDK takes the source from the stack of the thread that publishes.

**Fix.** (a) The manual says 41 MiB. (b) The algorithms are fetched first, and the JDK's are used otherwise. (c) Port 0 is
refused. (d) An automatic arena frees the context. (e) If `java.util.logging` is the backend, each record gets its logger's name as
its source. The dependency on that module is optional.

A loopback `advertised_address` is refused at the start if every seed other than the member itself is on another machine. One more seed
on this machine, or a name that does not resolve within 1 s, prevents the refusal: such a cluster may work. Refusing any seed that is not
loopback would refuse a machine's own address.

**Cost.** A member on loopback waits up to 1 s for the names of its seeds. A second class of the library tests for loopback addresses.

**Test.** `EnvironmentTest.secretWorksIfOpenSslOffersNoCipher` and `memberWithPortZeroIsRefused`, `UnloadingTest`, `LoopbackCheckTest`;
`LogHandlerTest.recordNamesClassThatLogged`.
