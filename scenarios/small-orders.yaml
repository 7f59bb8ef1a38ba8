# More orders than the limits of the books, the desks and the firm admit, through faults of gateways and owners.
name: small-orders
seed: 5
topology: {hosts: 4}
grid: {durability: process_crash}
data: {books: 40, instruments: 10, positions: 40, limit_utilization: 1.5}
phases:
  - {duration: 24s, updates_per_second: 100, reads_per_second: 2000, update_mix: {mark: 1},
     orders: {per_second: 400, gateways_per_book: 3, fill_share: 0.02, lifetime: 8s}}
faults:
  - {at: 4s, action: halt, duration: 1s}
  - {at: 6s, action: pause, target: hot_key_primary, duration: 1s}
  - {at: 9s, action: split, duration: 1s}
  - {at: 14s, action: kill, target: hot_key_primary, duration: 500ms}
  - {at: 22s, action: kill}
