# As medium, while each process allocates 50 MiB/s. --jvm-option=-XX:+UseZGC selects another collector.
name: medium-allocating
seed: 1
topology: {hosts: 6, processes_per_host: 4}
data: {books: 2000, instruments: 8000, positions: 1996000}
phases:
  - duration: 8s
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
    allocation: {mib_per_second: 50, retained_mib: 64}
  - duration: 15s
    updates_per_second: 400000
    reads_per_second: 20000000
    update_mix: {mark: 0.7, fill: 0.2, reserve: 0.1}
    read_mix: {position: 0.7, limit: 0.2, book_snapshot: 0.1}
    update_skew: 0.99
    read_skew: 0.99
    hot_keys: [{updates_per_second: 30000, read_share: 0.05}]
    read_after_write: 0.01
    duplicate_fills: 0.001
    allocation: {mib_per_second: 50, retained_mib: 64}
