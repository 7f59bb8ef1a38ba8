# Operator commands

**Problem.** An operator needs figures from every member, most of all when the cluster is broken, and must not slow it.

## Asking from outside

`status`, `safe-to-stop`, `stop` and `accept-loss` send datagrams by address and never join. Joining needs a coordinator,
which is exactly what may be missing, and changes the membership that is being looked at. Statistics are pulled from each
member; putting them into heartbeats would cost every member all day. A member that is silent for 2 s shows as "no answer".

`get`, `import` and `export` do join, without replicas and with only the copies that they need, so that they get the
same guarantees as an application without a second client protocol. `get` does not wait for the other partitions: at 3 am
one unavailable partition must not hide every book. With 2M rows in the cluster, `status` took 1.1 s and `get` 2.5 s,
including the JVM's start (one run, measured on a loaded machine).

## Hot keys

Space-Saving with 64 slots, fed by one request in 64. The other requests pay a decrement and a branch; this was not timed
by itself. The interval is random, because a fixed 64 sees a single key of any workload whose period divides 64; the
unit test uses such a workload. It reports the samples since a key got its slot, a lower bound. The usual upper bound
would give every cold key 1/64 of the traffic, and an even load would show five false hot keys.

## Copy lag

It is the upper bound of the primary's clock minus the closed timestamp, for the worst partition, computed only when
asked. It is the quantity that decides whether a read is local, and it costs the hot path nothing. It misses spikes
between two samples; the count of forwarded reads shows those.

## Stopping

After a cluster stop, the control plane was inert but the member kept running: updates waited for their timeout, and the
application could not tell why. The agent thread now closes the node, and `Grid.getTermination` gives the cause.

`stop` sends its request once and then waits for silence from the member ids that it saw. Repeating the request would also
stop a cluster that a supervisor has already restarted.

## Confirming a loss

A `--yes` flag ends up in scripts, and a prompt does not work in them. The command prints a code derived from the
description of the loss, so a confirmation is for the loss that someone has read about. The code is checked by the
command, not the coordinator: a further failure within the request's 5 s would be accepted too.

Checked on five real processes: with two killed at once, `status` named 25 unavailable partitions and both members, and
after the confirmation all were available.

## Status without a coordinator

With two of three members killed, `status` printed "Unavailable: none" and all three as up, below a line that the view
might be out of date. Nothing was readable. The partition table changes only through a coordinator, so it cannot record
the failure that removed the coordinator. `status` now treats the members that do not answer it as down, and derives the
unavailable partitions from that. It does so only without a coordinator: otherwise a firewall between the operator and
one host would look like an outage. A member's meters cannot ask the others, so they have only `coordinator_known`.

## A cluster with no host to spare

Five seconds after one of three hosts died, its member was removed, and `status` showed two healthy members with no
missing backup: "all backups" is relative to the hosts that exist. The next failure would have stopped trading. `status`
now lists the hosts that `safe-to-stop` would refuse, and a meter gives the fewest backups of any partition. Printing
the down members in `safe-to-stop` was tried and removed, because that list is empty by the time an operator asks.

## A working day on one cluster

Three members from the release archive, and an application with 20 trading books, a table listener and scans, on four
shared cores. An import of 2M positions was killed, and repeated while a member was killed. An export ran while that member
restarted, and then the documented deploy loop replaced every member. All 1,973,200 trades were applied, the listener had
no gap, repeat or overflow, and the export equalled the imported file, with each trading book at one version.

## Believing the cluster state

**Problem.** After a stop of five hosts and a start of three, `safe-to-stop h1 --wait` said "safe" in 5 of 6 calls, with 12 to 48
partitions unavailable. Five seconds after a host died, `status` said "0 down". With a full disk it exited with 0.

All three commands read one seed's committed state. That is a record of decisions: it can come from a disk, it does not
say whether a primary serves, and it forgets a failed member.

| Option | Result |
| --- | --- |
| Only add the unavailable reason to the rule | Fixes the reported case, but not a state from a disk, which has no reason in it. |
| Send a probe update to each partition | The most direct evidence, but it needs to join, and so a coordinator, and writes 60 log entries for each call. |
| Ask every member what it commits | Chosen. It needs nothing but the members, and a member id differs for each start, so an old state confirms nothing. |

Each member answers with its state version, and for each primary with a lease, its commit index and whether entries wait. A partition
is served if nothing waits or the index rises between two rounds. A healthy cluster takes one or two rounds. Otherwise the command
watches for 2 s and reports only what never worked in that time. The first version judged a state that it had fetched after its last
round, and so reported a partition that had just opened as committing nothing; a final round now follows.

The voters were counted from the member list, which omits a voter that is absent or has restarted. They now come from the consensus
configuration, both halves of a joint one.

## A member's problems

Components are polled for `MemberProblem`s when statistics are requested. With set and clear calls, a forgotten clear would leave `status`
red for good. No list of causes is complete, so two reports need no cause: a primary that commits nothing, and a member whose own updates have timed
out for 2 s with no result in between. The second costs one store for each result.

## Dead or blocked

A killed process and a blocked one are both silent, and both are removed after 5 s. The first loses nothing once its partitions have moved;
the application in the second fails every update. Exit code 1 for both would fail every script after any crash, and 0 would hide the blocked one. The command
sends one byte to the address: an ICMP "port unreachable" means that the process has exited. A dead host looks like a blocked process, so silence is
a failure for one hour, and then a warning. Members remember removed owners in memory. The cluster record would survive a restart, but would need a
command to forget a retired host.

Checked on real processes, each with its exit code and cause: SIGSTOP and SIGKILL of one of five, two killed at once, three and four of five restarted,
deleted directories, failing writes, a full row memory, a missing processor, and too few hosts for `required_backups`.

## Port mappings

`advertised_address` was ignored because a command may read a member's own file, and a process at a member's address replaces that member. It is now used unless
a seed or a member has it. Learning the external address from a member's reply was rejected: a proxy gives each peer another source port.
