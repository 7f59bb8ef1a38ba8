# Back pressure for blocking reads and version waits

## Problem

`put` waited at its limit, but `get` was `UNAVAILABLE` at once beyond `max_forwarded_reads`, and `awaitVersion` threw beyond 4,096
waits and subscriptions. Virtual threads reach both limits without any fault.

## Options

| Option | Judgement |
| --- | --- |
| Higher limits | They bound the agent's work in a duty cycle, and any value can be reached. |
| A semaphore that is polled every 20 ms, as for updates | 10,000 waiting threads would wake 500,000 times a second, on cores that are already too busy. |
| A semaphore with one long wait | A dead agent releases no permit, so a failure would not end the calls at once. |
| **A queue from which the agent admits calls** | Built. Each entry has a blocked thread, which bounds the queue. The caller waits once, and the existing tracker ends it at a timeout, an interrupt or a failure. |

A new call removes ended calls from the queue's head, or they would accumulate behind a blocked agent. Subscriptions have
their own limit. `readAsync` has no blocked thread to bound it, so it is still refused at the limit. Local reads are unchanged.

## Figures

10,000 virtual threads repeat `put`, `awaitVersion` and `get` for 10 s. Three owners and the caller share three cores. One run each.

| | Before | After |
| --- | --- | --- |
| Rounds | 211,080 | 563,785 |
| `UNAVAILABLE` before `read_timeout` | 25,931 | 0 |
| Exceptions of `awaitVersion` | 2 | 0 |

Tests: `BlockingReadTest`, `BlockingCallQueueTest`, `SimulatedListenerTest.queuesWaitsBeyondTheLimitUntilOthersHaveEnded`.

## What is left

The limits are per member. Calls for one unavailable partition can fill them, and so delay calls for the others up to their timeout.
