# Bug 1: a late frame corrupts a local copy

- **Found by:** independent model-run testing, which followed a lead from reading the code.
- **Symptom:** a frame arrived after a part of its own retransmission, at a member that had subscribed in between. A row
  of that member's copy then held another row's value, and reads returned it as fresh.
- **Cause:** `StreamSubscriber` defers the row writes of a whole frame, and a deferred write refers to its source bytes.
  The first section closed a gap, so the buffered retransmission was applied and `RangeBuffer` counted as empty. A
  conflated section was skipped, and the next section was buffered over the bytes that were still to be written.
- **Fix:** `LogFollower` has its sink flush its writes after each buffered range. Replicas were not affected: they copy
  entries to their log tail first. No other deferred write refers to memory that is reused within its batch.
- **Cost:** none outside gap repairs.
- **Tests:** `LateFrameTest`. The seeded simulation has the fault now (`LateFrameFaults`), and compares copies with their
  primaries (`CopyCheck`). Without the fix, 8 of seeds 1 to 400 failed that comparison, 4 of them in the first 200.

## Why the simulation had missed it

It had no subscriptions, and lost whole packets, each of which holds a whole retransmission. Three earlier forms of the
fault found nothing in 400 to 600 seeds. They dropped later frames at random, so another buffered range nearly always
kept the buffer from being reset. In two of them, the subscription's announcement also stopped the conflation.
