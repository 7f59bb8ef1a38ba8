# N40: failovers without an injected fault on saturated cores

- **Found by:** the [measurement of the fixes' cost](bug-fix-costs.md): one of three runs of `medium.yaml` on 32 cores had 8 failovers with `d4eddfc`, and none
  with `1d28820`.
- **Wrong guess:** that the fixes of bugs 90 to 93 had caused it, through late saves or failed link probes. On 4 cores, each version
  ran 11 times, and no report that was read had a failover.
- **What repeating it showed:** in three more alternating runs on 32 cores, `1d28820` had 0, 10 and 8 failovers, and `4c25034` 2, 0 and 1.
  So the fixes did not add it. In every run of both, the longest garbage collection paused a process for 68 to 117 ms. The shortest
  lease is 40 ms plus the release delay.
- **Likely cause:** such a pause, or an equally long wait for a core. No single failover was traced to its pause.
- **Why nothing changed:** other members cannot tell a paused primary from a crashed one, and replacing it is the design. No run had a
  violation. A longer lease would slow every real failover; `lease_duration` sets it.
- **Test:** `SaturationTest.garbageCollectionOf100MsCausesNoFailover`, expected to fail, simulates the likely cause. Real processes need 32 saturated
  cores, and show it in about half of the runs.
