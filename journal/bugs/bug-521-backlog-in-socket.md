# Bug 521: a gateway saw no lag while its backlog was in its socket

**Found by.** Independent, model-run testing of the fix of [O25](bug-o25-orders-beside-dead-gateway.md).

**Symptom.** Each write to `FileLogPath` took 5 ms. The venue sent 3,000 reports, and then a fill that used a book's whole limit. Another process was granted 191 orders past that limit, over 35 s.

**Cause.** A message counted as arrived only once MINA's I/O thread had decoded it. That thread also writes the message log, so every counted message was dispatched at once, and the rest waited in the socket.

**Fix.** `SocketBacklog` tells whether the socket and the decoder have been empty since the last poll. It asks the kernel for the unread bytes after each read and at each poll.
A backlog of 250 ms is a lag, and the messages of a backlog count as having arrived at its start.

| Option | Why not |
| --- | --- |
| Compare `SendingTime` with the clock | The venue's clock may be minutes off, and a reader that is blocked sees no message. |
| Treat a read that does not fill MINA's buffer as proof of an empty socket | With a small receive buffer every read is short. It also misses a thread that does not run. |
| Write the log on another thread | Its queue fills too, and other causes of a slow reader remain. |

These three were compared by reasoning only.

**Bug 646.** With `SocketReceiveBufferSize=2048` and a large MTU, the socket emptied between TCP's window updates, and 48 to 141 orders passed the limit. The gateway now raises that setting to 128 KiB, Linux's default.
The case then has one grant, 0.13 s after the fill (one run; `SocketBacklogTest.receiveBufferIsAtLeastTheDefault`). A backlog at the venue that the network itself cannot carry is still invisible.

**Cost.** One `ioctl` for each read of the socket, and 20 a second. The channel is a protected field of MINA's session, which is read through a `VarHandle`; an upgrade of MINA that renames it fails at the gateway's start.

**Test.** `SocketBacklogTest`, `LagMonitorTest.backlogOfSocketStopsEveryBookWithin300MsUntilItsLastMessageIsRead`. On real processes, the same case now has 2 grants, the last 0.22 s after the fill, and then 262 refusals until the fill is booked (one run).
A statement reply of 100,000 trades had hidden a fill in the same way without any fault; the book now refuses after two probes, 0.1 s apart.
