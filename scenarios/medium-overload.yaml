# More marks than the cluster can apply, then the normal load. A process drops marks that are late,
# so that its fills and reservations do not wait behind them before they reach the grid.
name: medium-overload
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
  - duration: 15s
    updates_per_second: 6000000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
    update_mix: {mark: 0.97, fill: 0.02, reserve: 0.01}
    mark_timeout: 20ms
  - duration: 5s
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
