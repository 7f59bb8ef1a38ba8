# Ten times the firm's update rate for 100 ms, twice. The second after a burst shows the recovery.
name: medium-burst
seed: 1
topology: {hosts: 6, processes_per_host: 4}
grid: {durability: process_crash}   # all hosts share one disk
data: {books: 2000, instruments: 8000, positions: 1996000}
phases:
  - duration: 8s
    warmup: true
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
  - duration: 5s
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
  - duration: 100ms
    updates_per_second: 4000000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 300000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
  - duration: 1s
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
  - duration: 4s
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
  - duration: 100ms
    updates_per_second: 4000000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 300000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
  - duration: 1s
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
