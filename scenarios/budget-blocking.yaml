# `stategrid budget blocking`: the latency of one update at a time, with the default timing.
name: budget-blocking
topology: {hosts: 3, processes_per_host: 1}
grid: {durability: process_crash}   # all hosts share one disk
data: {books: 200, instruments: 100, positions: 2000}
phases:
  - duration: 15s
    warmup: true
    blocking_updates: true
  - duration: 3s
    blocking_updates: true
