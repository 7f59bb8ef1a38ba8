# `stategrid budget idle`: the CPU time of no load, after updates that make the JVMs compile their code.
# Each host has an owner, the copy's writer, its standby, and a process without a role.
name: budget-idle
topology: {hosts: 3, processes_per_host: 4}
grid: {durability: process_crash, tick_interval: 4800us, release_delay: 25ms}
pacing: 4ms
data: {books: 200, instruments: 100, positions: 2000}
phases:
  - duration: 25s
    warmup: true
    updates_per_second: 10000
  - duration: 4s
    warmup: true
  - duration: 3s
