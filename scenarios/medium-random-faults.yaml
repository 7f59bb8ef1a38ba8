# 50 faults on random targets at the firm's whole load. Other seeds choose other targets.
name: medium-random-faults
seed: 1
topology: {hosts: 6, processes_per_host: 4}
grid: {durability: process_crash}   # all hosts share one disk
data: {books: 2000, instruments: 8000, positions: 1996000}
phases:
  - duration: 3s
    warmup: true
    updates_per_second: 400000
    reads_per_second: 20000000
    update_mix: {mark: 0.7, fill: 0.2, reserve: 0.1}
    read_mix: {position: 0.7, limit: 0.2, book_snapshot: 0.1}
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
  - duration: 102s
    updates_per_second: 400000
    reads_per_second: 20000000
    update_mix: {mark: 0.7, fill: 0.2, reserve: 0.1}
    read_mix: {position: 0.7, limit: 0.2, book_snapshot: 0.1}
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
faults:
  - {at: 4s, action: kill, target: random, scope: host, duration: 1s, disk: old, repeat: {every: 40s, times: 3}}
  - {at: 6s, action: pause, target: random, duration: 300ms, repeat: {every: 10s, times: 10}}
  - {at: 8s, action: isolate_inbound, target: random, scope: host, duration: 400ms, repeat: {every: 20s, times: 5}}
  - {at: 10s, action: packet_loss, target: random, scope: host, rate: 0.05, duration: 1s, repeat: {every: 20s, times: 5}}
  - {at: 12s, action: split, target: random, count: 2, duration: 500ms, repeat: {every: 20s, times: 5}}
  - {at: 14s, action: pause, target: hot_key_primary, scope: host, duration: 300ms, repeat: {every: 20s, times: 5}}
  - {at: 18s, action: isolate_outbound, target: random, scope: host, duration: 400ms, repeat: {every: 20s, times: 5}}
  - {at: 20s, action: cut_link, target: random, scope: host, duration: 1s, repeat: {every: 20s, times: 4}}
  - {at: 22s, action: leave, target: random, duration: 1s, repeat: {every: 20s, times: 4}}
  - {at: 24s, action: kill, target: hot_key_primary, duration: 1s, disk: empty, repeat: {every: 40s, times: 2}}
  - {at: 39s, action: delay, target: random, scope: host, latency: 2ms, duration: 1s, repeat: {every: 40s, times: 2}}
