# Creating a cluster

## Problem

With `create_cluster=true`, a member created a cluster when its directory was empty and a majority of the seeds knew none. The
manual let the setting stay. When both of two seeds restarted on empty or unmounted directories, they formed a second cluster
beside the three other hosts, read `ABSENT`, and granted a limit again. No rule over directories and silence can prevent that: a
first start and a start after such a loss look the same.

## Options

| Option | Verdict |
| --- | --- |
| Keep the setting, and tell users to remove it after the first start | The unsafe state is the default of every deployment template. |
| The command picks an id, and each seed promises durably to the first call that it hears | Two concurrent calls split the promises, and no call can finish. |
| Any seed creates once the others report no cluster | Two creators leave different records, with the same dead end. |
| A majority of the seeds is enough | A seed that is down may be the one that knows the cluster. |
| **The lowest seed address creates, and the cluster opens once every seed has synced its record** | Chosen. A seed saves one record at most, so two records never both open. |

The last four were compared in a model checker before this was built.

## Decisions

- **The creator polls the seeds, not the command.** A report then cannot outlive the creator's process, and the simulator runs the
  same code. The command repeats its request, which expires after 500 ms: an interrupted `init` creates nothing later.
- **The creation record is a proposal with ballot (0, 0).** Nobody may campaign with it, except the creator once all voters have
  confirmed it. Consensus needed that one condition, and no new file format.
- **The cluster id is sent only after the creator's sync.** Seeds never forget that a cluster contacted them, because one that falls
  silent may only be cut off. An id that was sent and then lost in a crash would block every later `init`.
- **Seeds must have run for 2 s.** A seed that has just restarted empty has not been contacted yet. The coordinator's notices to absent
  seeds went from every 500 ms to every 250 ms; with a secret, the first packet to a new process is always lost. In-process harnesses,
  which have started every member themselves, ask for no such wait. In the seeded simulation, it would add 2 s to a run of about 3 s, so
  one run in ten uses the real client.
- **No exception type for "exists".** `GridAdmin.createCluster` throws a plain `GridException`, so that catching it in start-up code
  is not the convenient path. The command exits with 1.
- **Commands join a development cluster under its voter's host name,** so the rule that it admits no other host has no exception.

## Limits

- A seed that loses its directory between its report and its sync blocks the creation. The cluster holds no data then, and `init` says what to do.
- One of two concurrent calls may report that the cluster exists, if its first valid request arrives after the opening.
