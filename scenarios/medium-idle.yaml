# No load after the warm-up, to show the CPU time of idle members.
name: medium-idle
seed: 1
topology: {hosts: 6, processes_per_host: 4}
grid: {durability: process_crash}   # all hosts share one disk
data: {books: 2000, instruments: 8000, positions: 1996000}
phases:
  - duration: 5s
    warmup: true
    updates_per_second: 400000
    reads_per_second: 20000000
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
  - {duration: 10s, warmup: true}
  - {duration: 10s}
