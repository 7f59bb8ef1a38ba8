# After a reboot of all hosts, `get` showed marks as valid that refused every sell

- **Found by:** independent model-run testing of the operator's tools.
- **Symptom:** `get 1 7` printed no warning, and a sell was `NO_VALID_MARK`.
- **Cause:** The command had its own copy of the rule for a mark's age, on the wall clock. Only a processor knows of the reboot.
- **Fix:** It asks the processor `CHECK_MARK`, which changes nothing. If that does not run within 5 s, it says that the validity is unknown.
- **Cost:** One more processor, and one update for each instrument of a `get`.
- **Test:** `ClusterCommandsTest.getShowsMarkWhoseAgeIsUnknownToItsPartition`.
