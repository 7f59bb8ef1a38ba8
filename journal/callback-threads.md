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

## The cost of a future

Twelve members that complete 3.2M futures a second on 32 cores can spend about 3 us on each, the application's own code included.
A call made two futures, five lambdas, two `Value`s, a hash set entry and a pool task, and took two semaphores.

| Part | Before | Now |
| --- | --- | --- |
| Registry and permit | A `ConcurrentHashMap` and a `Semaphore` | One compare-and-set on a slot of an array, which is both |
| Limit of updates in flight | A `Semaphore` that the agent released | Two counters; the agent's needs no atomic operation |
| Hand-off | The agent woke a pool thread, which forked a task for each future and so woke a second | One thread runs the batch. The future is its own task. |
| Arguments and result | A new `Value` for each | A buffer that the schema lends, in 16 stripes |
| Blocking call | A future, a registry entry and a timed `get` | The agent unparks the caller |

One caller with 4,096 updates in flight through `updateAsync(...).thenApply(...).whenComplete(...)`, and three owners, in one JVM on a
quiet 32-core AMD EPYC VM with `process_crash`. Thread CPU time and allocation for each update, in three alternating runs. The parts
were not timed separately.

| Thread | `1d28820` | Now |
| --- | --- | --- |
| Submitting | 801, 563, 752 ns; 904 bytes | 416, 386 ns; 385 bytes |
| Callback | 1,199, 971, 1,440 ns; 472 bytes | 599, 579 ns; 80 bytes |
| A session's, for comparison | 464, 414, 448 ns | 447, 444 ns |

The third run's figures on the new side were lost. About 150 of the remaining bytes are the test's own stages.

A list that the sweep unlinks would register a future as cheaply, but would keep finished ones alive through a young collection. Not built.

One thread for a batch means that a blocked callback holds up the rest. Tasks are therefore claimed one at a time, and while one waits
behind a running one, the watchdog checks the queue every 2.5 ms and adds a thread. The agent does not wait for that if it sees that the
running thread is parked. The checks go on for 20 ms after the queue is empty, or each batch would cost a second wake-up.

Sessions had two cases of false sharing: each submission read a flag next to the agent's counters, and each delivery read a field next
to the session's. Both are gone, and completions are published once per duty cycle. The session's thread gained nothing measurable
from that. `trySubmit` in the benchmark is limited by the agents.

## An idle process

The watchdog woke every 5 ms to look for long processor calls. It now does so only once its member has become an owner, and otherwise
every 50 ms. The first callback thread starts with the first future. The logger, the resolver and the page populator already slept.
A member's live heap is about 5 MiB. Its largest fixed cost was the log's staging ring of 32 MiB, which now comes with the first replica.

## Unloading

Three things outlived a member: a thread-local value of one of the grid's classes on each reading thread, the thread of a private
`Cleaner`, and the 64 GiB mapping for as long as the closed `Grid` was reachable. The mapping cannot be unmapped at `close`, because
readers do not register. Now only the views of the copies hold it, so the first collection after the last read unmaps it.

The JDK's `ObjectMethods` keeps a soft reference to the last record type whose `equals` it linked. A class loader with any record is
therefore collected only once soft references are cleared.
