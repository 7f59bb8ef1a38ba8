# The caller owns its completion

**Problem.** `poll(handler)` promised not to allocate, so it lent 31 handles in turn. A handler that kept one, and first used it 31 completions later,
saw that later update ([bug 15](../bugs/bug-015-retained-row.md)): for example `APPLIED` for an order that was rejected. Passing completions to another
thread through a queue is enough.

**The wrong guess** was that one method had to be both convenient and free of allocation. Under that premise the bug was recorded as unfixable.

| Option | Result |
| --- | --- |
| A longer ring, or a generation in the handle | The kept reference and the new one are the same object, so no check tells them apart. |
| Pass the fields as the handler's parameters | Breaks every handler, and the result still needs a lent buffer. |
| A new handle for each call that throws afterwards | Safe, but it allocates and still forbids the natural use. |
| **A copy for each handler call, and `poll(target)`, which fills the caller's object** | Existing programs work, and may now keep completions. Hot loops change a few lines, and read like `tryRead`. |

- The target copies the result's bytes. Swapping arrays with the session's slot would avoid the copy, but a thread that wrongly shares
  the target could then read an array that the agent is writing.
- Two threads that share a target would see each other's updates, which is the same wrong answer. So it has the [guard](shared-objects.md) of a `Value`.
- The copy can fail, for a broken target or a full heap. The session keeps the update until a copy has succeeded, so each update still gets exactly one completion.
- `Completion` stays an interface, because applications implement it in their tests.

**The whole kind.** `HandleRing` had no other user, and is deleted. Every other object that the library lends is new for each call, and throws afterwards: a
processor's context, arguments, result and rows, and the rows of scans and listeners. `ProcessorContext.forEachRow` passes copies.

**Tests.** `CompletionTest` keeps 100 completions of a session with one slot. `SharedObjectTest.checksAllocateNothingAlsoAfterHandover` measures 0 bytes for 256 completions
with `poll(target)`. The time for each completion was not measured; `poll(target)` enters the session once for each, with one uncontended compare-and-set.
