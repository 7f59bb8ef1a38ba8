# N40: 8 failovers without a fault on saturated cores (open)

- **Found by:** the [measurement of the fixes' cost](bug-fix-costs.md), in one of three runs of `medium.yaml` on 32 cores.
- **Not reproduced:** on 4 cores, `1d28820` and `1aea36e` or `cb546e4` each ran 11 times, with 4 to 10 processes and up to 220,000 updates/s.
  Most runs saturated the cores, and one alternated between idle and full load. No report that was read had a failover.
- **Cause:** unknown. No run supported the guess that late saves or failed link probes move the roles.
- **Lead:** young collections took up to 42 ms, and the shortest lease is 40 ms plus the release delay. `1d28820` has equally long ones,
  but one per process and run instead of four or five, because its agents allocate a sixth as much. `AccusationDelay` ignores a pause of
  one host alone.
- **Not changed:** a longer lease or delay would slow every real failover, and no run could show that it helps.
- **Test:** none, since nothing shows the bug.
