# Faults at full size

## Questions

Written before the runs. One machine cannot hold 240 processes at the firm's load, and the hot partitions meet the two-hop routes only above 16 hosts.

1. Has the work on speed made `full-maintenance.yaml` worse? Its one run had a longer outage than that of `5e5380fb`, on other machines.
2. What stops a key for 14 s at a leave, and which thread limits the hottest partition?
3. Does `full-steady.yaml` still lose nothing in a power loss on every host, with the new execution ids?
