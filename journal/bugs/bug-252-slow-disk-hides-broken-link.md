# One host's slow disk keeps another's broken link in its primary roles

- **State:** Open.
- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** Among five hosts, the second host kept 8 to 12 primaries that committed nothing.
- **Cause:** Five hosts have room for one verdict, and the milder one keeps it.
- **Direction:** Not attempted. A primary that commits nothing should be replaced.
- **Test:** `OpenOutagesTest.primariesLeaveBrokenLinkBesideSlowDisk` is expected to fail.
