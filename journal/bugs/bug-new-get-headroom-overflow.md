# `get` showed a negative headroom for the largest limit

- **Found by:** independent model-run testing of the operator's tools.
- **Symptom:** A book with the largest limit and an exposure of 200 showed `sell_headroom=-922337203685277.5809`.
- **Cause:** The sum overflowed a `long`.
- **Fix:** The command computes with `BigDecimal`. The manual now also names its limit of 198 instruments, which the same test had met.
- **Cost:** None.
- **Test:** `ClusterCommandsTest.getShowsHeadroomAboveLargestAmount`.
