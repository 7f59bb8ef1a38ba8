# Baseline

## The untuned baseline: `23224a42`

Speed is measured against commit `23224a42`. It has the [untuned runner](decisions/untuned-runner.md), the data path of release 0.3, and the fixes of that
release's wrong answers, but no speed work. The figures of the tuned baseline below are not comparable with it.

`./stategrid run scenarios/medium.yaml` on fresh 32-vCPU AMD EPYC virtual machines. `a79dee03` is the first commit with that runner, and precedes the
execution log of the import's cutoff. CPU wait is the time for which the virtual CPUs waited for the host's, in a run of 51 to 60 s. No run had a violation.

| Machine, commit | CPU wait, s | Local reads, % | Updates/s, thousands | Update p50; p99, ms | Cores: all; application; owners; other agents; compilers |
| --- | --- | --- | --- | --- | --- |
| A, `a79dee03` | 112 | 90.8 | 328 | 587; infinite | 29.3; 16.5; 3.9; 4.4; 1.8 |
| | 6.7 | 96.4 | 391 | 98; infinite | 29.1; 17.1; 4.3; 4.7; 1.6 |
| | 0.3 | 99.2 | 399 | 19; 246 | 27.4; 15.2; 4.6; 4.8; 1.6 |
| B, `23224a42` | 39 | 84.2 | 266 | 1,450; infinite | 29.6; 16.6; 3.8; 4.2; 2.0 |
| | 14 | 95.0 | 357 | 273; infinite | 29.2; 16.7; 4.4; 4.5; 2.0 |
| | 4.3 | 96.4 | 395 | 173; infinite | 29.4; 16.8; 4.8; 4.6; 1.7 |

On both machines the CPU wait fell from run to run. A fresh machine's memory is probably backed only at its first use, so later comparisons begin with an untimed run.

Machine B's figures were worse, and I could not tell the machine from the new code. So `a79dee03` and `879c33bd`, which is the baseline plus
[stale reads that wait on their own thread](decisions/stale-reads-and-idle-cost.md), alternated on a third machine, after an untimed run each:

| Commit | CPU wait, s | Local reads, % | Updates/s, thousands | Update p50; p99, ms | Cores |
| --- | --- | --- | --- | --- | --- |
| `a79dee03` | 21, 2.3, 1.0 | 94.3, 97.0, 98.9 | 371, 388, 402 | 251, 76, 29; infinite, infinite, 545 | 29.4, 28.2, 28.4 |
| `879c33bd` | 66, 11, 12 | 96.2, 96.3, 96.6 | 350, 342, 363 | 310, 331, 190; infinite in all | 29.0, 29.2, 29.6 |

Both are saturated. The later commit acknowledges about 10% fewer updates, but also met more CPU wait in each pair, so the execution log's share is at most that.

`./stategrid budget` on machine B, three runs, with the firm's 400,000 updates/s. Its three scenarios ran at once, on separate cores.

| | Runs | Target |
| --- | --- | --- |
| CPU ns for a local read | 642, 647, 631 | 280 |
| The generator and its checks, on top | 102, 109, 103 | 50 |
| Bytes allocated for an update | 399, 421, 407 | 0 |
| An idle process without a role, % of a core, at a tick of 4.8 ms | 3.2, 4.0, 3.2 | 1 |
| One blocking update, p50 ms | 2.39, 1.94, 1.99 | |

The command marked the first two read runs as saturated or failing; they had 99.9 and 94.7% local reads.

## The first baseline: `4db4a08`, tuned

Commit `4db4a081a63f`, tag `baseline`, is the first with which the main job runs end to end and `medium.yaml`
holds its load in every run.

`./stategrid run scenarios/medium.yaml` with default settings, on an otherwise idle 32-core AMD EPYC virtual
machine. Each run acknowledged 400,000 updates/s and completed 20M reads/s, with no violation.

| Run | Local reads | Read p50 | Read p99 | Update p50 | Update p99 | Release delay p99 | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 99.64% | 0.36 us | 1.24 us | 4.78 ms | 11.5 ms | 4.4 ms | 22.9 |
| 2 | 99.80% | 0.37 us | 1.26 us | 4.75 ms | 11.6 ms | 6.0 ms | 23.6 |
| 3 | 99.84% | 0.36 us | 1.18 us | 4.62 ms | 8.1 ms | 3.4 ms | 22.9 |

`overload.md` describes how it got there from 3% local reads.

### Commit e49b710 against it

The same command, alternately, in the order of the table. CPU wait is the time for which the 32 virtual CPUs waited for
the host's, in a run of about 48 s. No run had a violation.

| Commit | CPU wait | Local reads | Read p50; p99, us | Update p50; p99, ms | p99 of neighbours; other keys, ms | Release delay p99 | Cores | Sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 85 s | 99.17% | 0.45; 2.83 | 16.1; 64.5 | 64.7; 64.2 | 25 ms | 27.5 | 14.4 GB |
| e49b710 | 21 s | 99.46% | 0.43; 1.76 | 3.82; 21.5 | 24.4; 21.0 | 4.2 ms | 27.2 | 12.7 GB |
| `baseline` | 26 s | 99.47% | 0.44; 1.70 | 8.45; 48.2 | 37.0; 50.6 | 16 ms | 26.9 | 14.5 GB |
| e49b710 | 7.1 s | 99.81% | 0.37; 1.30 | 2.44; 6.55 | 8.29; 6.32 | 1.5 ms | 24.3 | 12.8 GB |
| `baseline` | 1.4 s | 99.90% | 0.36; 1.14 | 4.69; 8.00 | 8.26; 7.96 | 2.5 ms | 23.2 | 14.6 GB |
| e49b710 | 1.6 s | 99.85% | 0.37; 1.29 | 2.38; 6.16 | 7.86; 5.90 | 1.9 ms | 24.4 | 12.9 GB |

The tail follows the CPU wait, so the ratio of the medians (0.14 for update p99) overstates the gain. In the last pair,
update p50 halved, and reads were slightly worse.
