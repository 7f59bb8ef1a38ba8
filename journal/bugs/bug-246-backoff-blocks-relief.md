# A brief saturation blocks the relief of a saturated owner

- **State:** Fixed.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** 20 to 35% of the marks were refused for 14 s, and then for 30 s, beside three idle owners.
- **Cause:** An owner in the backoff of an earlier saturation counted as loaded. With over half of them in one, nothing was shifted, and earlier shifts were undone.
- **Fix:** [One rule](../decisions/one-placement-rule.md) judges the present loads. The shifts, their backoffs and their returns are deleted.
- **Test:** `PrimaryPolicyTest.relievesSaturatedOwnerSoonAfterBriefSaturationOfTheOthers`, and `NoisyClusterTest`. The tester's script and its control pass on real processes.
- **What is left:** A role moves only among its three replicas. The script's four books thus share three owners, and the fourth stays idle.
