# The market opens after a quiet start, and other programs then take four cores.
name: medium-open
seed: 4
topology: {hosts: 6, processes_per_host: 4}
data: {books: 2000, instruments: 8000, positions: 1996000}
phases:
  - duration: 20s
    warmup: true
    updates_per_second: 100
    reads_per_second: 100000
  - duration: 3s
    updates_per_second: 400000
    reads_per_second: 10000000
    update_skew: 0.8
    read_skew: 0.9
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    burst: {period: 100ms, duty: 0.5}
  - duration: 20s
    updates_per_second: 400000
    reads_per_second: 10000000
    update_skew: 0.8
    read_skew: 0.9
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
faults:
  - {at: 28s, action: cpu_load, target: random, count: 4, duration: 12s}
  - {at: 33s, action: kill, target: hot_key_primary, scope: host}
