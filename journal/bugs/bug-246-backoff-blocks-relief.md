# A brief saturation blocks the relief of a saturated owner

- **State:** Open.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** 20 to 35% of the marks were refused for 14 s, and then for 30 s, beside three idle owners.
- **Cause:** An owner in the backoff of an earlier saturation counts as loaded. With over half of them in one, nothing is shifted, and earlier shifts are undone.
- **Direction:** Not attempted. One placement rule on present loads should replace the backoffs.
- **Test:** `PrimaryShifterTest.relievesSaturatedOwnerSoonAfterBriefSaturationOfTheOthers` is expected to fail.
