# `stategrid budget update`: the CPU time of an update. Fits 4 cores.
name: budget-update
topology: {hosts: 4, processes_per_host: 2}
grid: {durability: process_crash, tick_interval: 4800us, release_delay: 25ms}
pacing: 4ms
history_sampling: 32
data: {books: 2000, instruments: 8000, positions: 1996000}
phases:
  - {duration: 1ms, warmup: true}   # The next phases replace the light trading.
  - duration: 25s
    warmup: true
    updates_per_second: 20000
    update_skew: 0.99
    hot_keys: [{updates_per_second: 1500, read_share: 0.05}]
  - duration: 10s
    warmup: true
    updates_per_second: 60000
    update_skew: 0.99
    hot_keys: [{updates_per_second: 4500, read_share: 0.05}]
  - duration: 10s
    warmup: true
    updates_per_second: 120000
    update_skew: 0.99
    hot_keys: [{updates_per_second: 9000, read_share: 0.05}]
  - duration: 6s
    updates_per_second: 120000
    update_skew: 0.99
    hot_keys: [{updates_per_second: 9000, read_share: 0.05}]
