# `stategrid budget batch`: budget-read.yaml, with 32 reads in each call.
name: budget-batch
topology: {hosts: 3, processes_per_host: 1}
grid: {durability: process_crash, tick_interval: 4800us, release_delay: 25ms, max_forwarded_reads: 1}
pacing: 2ms
history_sampling: 32
data: {books: 2000, instruments: 8000, positions: 1996000}
phases:
  - {duration: 1ms, warmup: true}   # The next phases replace the light trading.
  - duration: 10s
    warmup: true
    updates_per_second: 20000
    update_skew: 0.99
    reads_per_second: 100000
    read_skew: 0.99
    read_batch: 32
    hot_keys: [{updates_per_second: 1500, read_share: 0.05}]
  - duration: 5s
    warmup: true
    updates_per_second: 100000
    update_skew: 0.99
    reads_per_second: 300000
    read_skew: 0.99
    read_batch: 32
    hot_keys: [{updates_per_second: 7500, read_share: 0.05}]
  - duration: 7s
    warmup: true
    updates_per_second: 200000
    update_skew: 0.99
    reads_per_second: 450000
    read_skew: 0.99
    read_batch: 32
    hot_keys: [{updates_per_second: 15000, read_share: 0.05}]
  - duration: 5s
    updates_per_second: 200000
    update_skew: 0.99
    reads_per_second: 450000
    read_skew: 0.99
    read_batch: 32
    hot_keys: [{updates_per_second: 15000, read_share: 0.05}]
