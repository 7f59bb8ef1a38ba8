# Equal packet loss on all links takes roles from hosts in turn

- **Found by:** independent model-run testing of the core.
- **Symptom:** With 2.5 to 3.5% loss on every link, roles left hosts in 4 of 4 runs. Three hosts fell to two voters, and a crash then stopped updates for the 20 s observed.
- **Cause (from reading):** `FailureDetector.detectDegradedLinks` counts only the hosts that are degraded now, and each crosses the threshold at another time.
- **State:** Open, without a test. Counting the hosts that were degraded recently has not been tried.
