# A rolling change of `fan_out` stopped partitions

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** An owner with `two_hop` beside a relay with the direct layout got primaries whose frames reached only its column. Updates from other hosts timed out, and `status` exited with 0.
- **Cause:** The relay's layout allowed the bypass, and the owner's layout chose its targets.
- **Fix:** The bypass needs a direct layout in both.
- **Test:** `MixedFanOutTest`, and the script.
