# The firm's load for 30 minutes. In the second third, every process also allocates heavily.
name: medium-long
seed: 1
topology: {hosts: 6, processes_per_host: 4}
grid: {durability: process_crash}   # all hosts share one disk
data: {books: 2000, instruments: 8000, positions: 1996000}
history_sampling: 32
phases:
  - duration: 20s
    warmup: true
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
  - duration: 580s
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
  - duration: 10m
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
    allocation: {mib_per_second: 200, retained_mib: 128}
  - duration: 10m
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
