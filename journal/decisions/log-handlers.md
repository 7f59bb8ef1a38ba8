# Log handlers that block or throw

## Problem

The agent and the watchdog called the application's log handlers directly. In a three-member cluster, one processor call of 15 ms
made its primary log a warning. A handler that threw ended that member, and then the successor that repeated the call. One that
blocked, as on a full pipe, stopped the cluster too.

## Options

| Option | Why not |
| --- | --- |
| Require an asynchronous appender | The JDK's default handler is synchronous, and appenders may block once their queue is full. |
| One logging thread for the JVM | It would outlive the members, and retain the application's class loader. |
| A virtual thread for each record | Unbounded, unordered, and dependent on the application's own virtual threads. |
| **A bounded queue and a thread for each member** | Chosen. The agent and the watchdog bind to it, so loggers stay static. |

A member waits up to 500 ms for its queue before it terminates, because the application may exit next.

## Limits

Other threads still log directly, and only exceptions are caught there. A disk thread logs only about a fault of its own disk or
files, and if it blocks, the member reports a failing disk. The simulator binds no queue, so its traces keep their order.
