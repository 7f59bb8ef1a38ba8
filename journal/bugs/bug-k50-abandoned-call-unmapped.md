# K50: an abandoned call could read unmapped rows

**Found by** reading the code; independent model-run testing could not make it crash.

**How it showed.** It did not. A processor would have to stall inside one row access until a garbage collection after its member's
failure.

**Cause.** The watchdog closed the node in the agent's stead, and released the mapping although the agent was still in its call.

**Fix.** Only the agent releases the mapping. After an abandoned call, it stays until the member is unreachable.

**Cost.** The 64 GiB of address space, but not its pages, stay reserved for as long as the application keeps that failed `Grid`.

**Test.** `AbandonedCallTest`.
