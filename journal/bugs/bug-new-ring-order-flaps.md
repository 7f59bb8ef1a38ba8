# A partition never got its backup, because each move reordered the hosts

- **Found by:** the seeded simulation, once two directories exchanged their host names (1 of 1,000 seeds).
- **Symptom:** With `owners_per_host=2`, a partition stayed without its second backup. Its learner changed in every plan.
- **Cause:** A host's position in the ring was the instance id of the owner with the most replicas. The owners of one host have
  different ids if they share no memory. A new learner then changed which owner had the most, and so the ring and its own target.
- **Fix:** The position is the lowest instance id of the host's owners.
- **Cost:** None. Hosts whose processes share one id keep their positions.
- **Test:** `MemberPlanningTest.ringOfHostsDoesNotDependOnWhichOwnerHoldsMoreReplicas`.
