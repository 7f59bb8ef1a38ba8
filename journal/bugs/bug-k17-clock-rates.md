# K17: clock rates that differ by over 200 ppm

- **Found by:** an independent model-run check of the manual, which states the assumption. It was read, not run.
- **Symptom:** the bounds of a remote clock are then too narrow, so a read can be staler than `max_staleness`, and a lease can outlast its grant.
- **Why it stays an assumption:** a member can learn another clock's rate only from samples, so it cannot know of a change that follows
  the last one. Any finite bound is an assumption, and without one no copy can answer without a round trip.
- **What limits it:** two samples that contradict each other discard the older one and log a warning. The error is therefore about the
  round trip plus the excess rate times the age of the newest sample. No timestamp lies more than a lease, at most 200 ms, beyond the
  last frame, so 1,000 ppm add 0.16 ms. Durability and exactly-once do not depend on clocks.
