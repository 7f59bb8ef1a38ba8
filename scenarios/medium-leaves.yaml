# Three graceful leaves of the busiest owner, at the firm's whole load.
name: medium-leaves
seed: 1
topology: {hosts: 6, processes_per_host: 4}
grid: {durability: process_crash}   # all hosts share one disk
data: {books: 2000, instruments: 8000, positions: 1996000}
history_sampling: 32
phases:
  - duration: 8s
    warmup: true
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
  - duration: 32s
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
faults:
  - {at: 10s, action: leave, target: hot_key_primary, repeat: {every: 10s, times: 3}}
