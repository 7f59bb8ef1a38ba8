# Processor calls that allocate nothing

## Problem

A kept context, argument, result or row [must throw](../bugs/bug-015-retained-row.md), so each call got new objects: 107 bytes for an update of the firm's mix, all
on the owner's agent. At 67,000 updates/s that is 7 MB/s in each owner, and each young collection of 10 ms or more makes a sixth of all reads stale.
An allocation profile of three owners showed nothing else above 1 byte for each update on that path.

## Options

| Option | Result |
| --- | --- |
| A ring of handles | It was the cause of that bug: a kept handle is valid again on its next turn. |
| Handles with a call number, for the JIT compiler to remove | Not built. It works only where a whole processor is inlined, and the risk processors are far too long. |
| A proof from the bytecode that no handle escapes | Not built. It must follow lambdas, virtual calls and the JDK's collections, and fails silently when a processor changes. |
| **`Processor.withReusedHandles()`** | The author states that the processor keeps nothing. The checks between calls and on other threads remain. |

The default is unchanged, because a wrong statement lets a kept row write to a later call's data. The frequent processors of `stategrid-risk` declare it.

## Figures

An owner's agent now allocates 2 bytes for each update at 140,000 updates/s, all of it for heartbeats. A request for statistics adds about 250 KB.
[The owner's row path](owner-row-path.md) has the CPU time.
