# Which cluster the seeds denote

## Problem

A member took the first state that it received, and gave up at the first reply of another cluster. So a foreign cluster with the same
name and secret at one seed's address received the new members, and kept the own cluster from restarting. Seed names were resolved
once, to one address. Containers on one machine counted as separate hosts.

## Choosing a cluster

A directory with a cluster id now ignores other clusters. An empty one, and every command, asks all seeds. Different answers select
nothing. The hard case is one answer and otherwise silence.

| Rule | Result |
| --- | --- |
| Join the only cluster that answers | Joins the foreign one whenever the own seed is down. |
| Wait for every seed, or for a majority | With two seeds, nobody joins while one is down. Two erased seeds never rejoin. |
| Ask the cluster whether it has the silent seeds as its own seeds or members | The basis of the chosen rule. A foreign cluster knows only the address that it has taken. |
| The same, but a member need not be recognized at its own address | Wrong. An erased seed joined the foreign cluster at the other seed, in a scripted test. |
| The same, counting a name as answered if any of its addresses is | Wrong. With one name for both seeds, the foreign cluster had 1 of 1. One simulation seed in 4,000 found it. |
| Every seed address must answer for the cluster or be recognized, unless a majority answers | Two new members that list each other and the two old ones waited forever. |
| **All addresses, or at least two and more than are silent** | Chosen. Running seeds without a cluster count for neither side. |

The price: a new member whose only seeds are one member and an address that the cluster has never known waits, with a message. From
its view that is exactly the foreign case. Joins and commands also wait 1 s when a seed is silent, so that a late answer can reveal a conflict.

Answers first stood until their address gave another. That added no safety, since a restart forgets them, and a member kept waiting after
the foreign cluster had stopped. They now expire after 5 s.

## Names

Lookups use `InetAddress` on up to four threads, which exist only while names are requested. Calling `getaddrinfo` directly would avoid
the JDK's 30 s cache, but also the resolver that the application has configured. A failed lookup keeps the last addresses. Only addresses of
the member's own IP version count; otherwise `init` would wait forever for `::1` with `localhost` as a seed.

## Containers

| Option | Verdict |
| --- | --- |
| The kernel's boot id as the default `host_name` | It changes at each reboot, and nobody can type it into `safe-to-stop`. |
| Refuse a second default name on one machine | Stops deployments with several containers on each of several machines. |
| **Report the boot id, and admit under the name that the machine already has** | Chosen. Placement still compares only host names. |

With a boot id in every second member, the record of 1,000 members grew to 59.6 KB, past the 55 KB that its test allows for one message.
Each host is now encoded once, and the record is below that again with a boot id for every host. Containers that virtualize the boot id
are not detected.
