# Bug 133: a low-priority call blocks for a whole outage

- **Found by:** independent model-run testing of the limits, and of a lead from reading the code.
- **Symptom:** with 16,384 updates in flight, a low-priority `updateAsync` blocked its thread for 7 s.
- **Cause:** the call waited for a permit before the agent could see that its partition was overloaded.
- **Fix:** the agent publishes which partitions are overloaded. A waiting low-priority call ends as `NOT_APPLIED` as soon as its
  partition is, and otherwise after 1 s.
- **Not chosen:** never waiting, which would refuse part of an ordinary burst.
- **Cost:** none.
- **Test:** `BackPressureTest`.
