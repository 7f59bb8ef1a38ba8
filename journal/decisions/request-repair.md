# A caller repeats only what is missing

## Problem

Without any fault, `medium.yaml` had 0.8 to 1.2M duplicate requests among 9.6M, and 41,000 to 73,000 gaps. A change of route reorders messages.
The primary discarded each early one and reported a gap, and the caller then repeated everything outstanding. One result out of order did the
same. All this happens when members are late, and makes them later (I23).

## Options

| Option | Judgement |
| --- | --- |
| The primary reports at once, and the caller waits | The caller cannot tell reordering from loss before the result, which takes a whole replication. |
| A held message returns to the admission queue | Later messages are ahead of it there, so under a backlog each would be held in turn, for ever. |
| **The primary holds early messages, and runs them right after the one that closes the gap** | Built. To the protocol it is a delay of the network, so no rule changes. |

Both sides wait a quarter of the retry timeout: two ticks, a round trip and 0.75 ms. A report lists all gaps, or 30% loss would cost a round trip for each.
A held message runs with the highest `lowestAwaitedSequence` seen, because the caller may have closed the gap by giving a request up.
A timeout still repeats only the newest request.

**Cost.** A real loss is repaired that quarter later. A primary holds at most 8 MiB, and beyond that reports at once, as before.

**Tests.** `RequestRepairTest` counts messages: none is repeated for reordering, and one for each loss. Three of those four tests fail with no wait.
The first version gave each held message a time slice of its own, so the primary received nothing during any number of slow calls; a fifth test covers that.
The effect on `medium.yaml` was not measured alone.

## The send window

With 240 members each caller had 32 KiB for each primary, which limited a hot book to 15,000 updates/s for each caller.

| Option | Judgement |
| --- | --- |
| Divide the budget by the active callers | In the firm's load, all 240 are active at every primary. |
| A window that grows until the delay rises | Every pause of a process looks like a queue. |
| **Each result message carries the caller's share of the primary's recent results** | Built; one byte. |

The shares sum to at most the budget of 3 MiB, and a caller keeps the larger of its share and the old window, up to 256 KiB. A share ends 200 ms after
its last result, or callers that were busy at different times could all burst together. At worst a primary gets the budget on top of the old windows.
A caller with a twelfth of a primary's results has 2,731 short calls in flight instead of 342. That is eight times the rate by calculation; it was not run
with 240 members. One caller on loopback, with the window of 240 members, completed 790, 901 and 771 thousand updates/s with its share, and 224, 215 and 225 thousand without.
