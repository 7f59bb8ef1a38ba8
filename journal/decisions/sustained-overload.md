# Sustained overload

## Question for 60 machines

One machine cannot show whether the hottest book of `full-maintenance` still stops on saturated hosts, where each of 240 callers has the smallest
window. Does it keep acknowledging with the new rules, and do the smaller windows cost throughput there? The old and the new commit run on the same VMs.
