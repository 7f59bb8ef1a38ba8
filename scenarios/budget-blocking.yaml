# `stategrid budget blocking`: the latency of one update at a time, with the default timing.
name: budget-blocking
topology: {hosts: 3, processes_per_host: 1}
grid: {durability: process_crash}   # all hosts share one disk
data: {books: 200, instruments: 100, positions: 2000}
phases:
  - {duration: 1ms, warmup: true}   # The next phases replace the light trading.
  - duration: 7s
    warmup: true
    updates_per_second: 10000
    update_skew: 0.99
    hot_keys: [{updates_per_second: 750, read_share: 0.05}]
    blocking_updates: true
  - duration: 5s
    warmup: true
    blocking_updates: true
  - duration: 3s
    blocking_updates: true
