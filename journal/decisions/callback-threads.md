# Calls and callbacks that do not depend on the agent

## Problem

Only the agent enforced timeouts, so no call ended while it was blocked or after it had died. After a heap exhaustion, its own
clean-up failed too. The callback pool added a thread for each blocked callback, up to 32,767, and each `getTermination` started one.

## Ending calls

| Option | Result |
| --- | --- |
| A timed wait in each blocking call | Leaves futures and sessions. |
| Another thread closes the agent's channels | Races with an agent that resumes. |
| The agent's `close` after an error | Can lie. An error between sending a request and recording that would report `NOT_APPLIED` for an update that applies. |
| **A registry of calls that a watchdog thread sweeps** | Chosen. It shares no structure with the agent. |

The agent and a caller that gives up compete for one flag of the update. If the caller wins, the update is withdrawn and is
`NOT_APPLIED`; otherwise it is `UNKNOWN`. Sessions do not pay for that flag: after a failure, all their updates in flight are `UNKNOWN`.
The agent knows more, so the caller waits 100 ms longer than the timeout.

A future stays registered until it has its result, so the sweep repeats a task that an `OutOfMemoryError` has lost. A failed agent
waits for 2 MiB of free heap before it closes its files, so that the application can join again. Continuing after such an error was
rejected: it can strike between any two stores of the protocol state.

An interrupted `close` could stop the member at once, as `ExecutorService.close` does. But a `try` block that ends through an interrupt
would then cause a failover. The handover has a thread of its own instead, and the interrupt ends only the wait.

## Callback threads

| Option | Result |
| --- | --- |
| A bounded pool | Deadlocks once every thread waits for another future, whose completion is queued behind it. |
| A virtual thread for each completion | Puts every completion behind the application's virtual threads, and lets the agent start carrier threads on its own core. Not built. |
| **16 threads at most, and virtual threads for tasks that have waited 50 ms** | 500 callbacks that each make a blocking update raised the JVM from 22 to 42 threads, with 4 carriers. |

A permit for each future, held until its callbacks return, bounds the queue and the virtual threads. Calls from callbacks have permits of
their own, or a producer would take each permit that a callback needs in order to finish.

Every future that `getTermination` returns has to be retained, since a callback can be attached at any time. One shared future would let
any caller's `orTimeout` fail the others. They are therefore separate up to 1,024, and shared beyond.

The registry and the pool have since been replaced by cheaper ones with the same rules; see [the cost of an update at its caller](caller-cost.md).

## Unloading

Three things outlived a member: a thread-local value of one of the grid's classes on each reading thread, the thread of a private
`Cleaner`, and the 64 GiB mapping for as long as the closed `Grid` was reachable. The mapping cannot be unmapped at `close`, because
readers do not register. Now only the views of the copies hold it, so the first collection after the last read unmaps it.

The JDK's `ObjectMethods` keeps a soft reference to the last record type whose `equals` it linked. A class loader with any record is
therefore collected only once soft references are cleared.
