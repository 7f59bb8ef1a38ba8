# The catalog

## Problem

Rows and arguments are stored without names or types, and each member trusted its own declarations. With one component
inserted, `used=90` read as 0 and a limit was granted again. Reordered arguments booked 1,015,000 instead of 10. An owner with a
shorter retention booked resent trades twice. A misspelt table read as `ABSENT`. One process without the processors made every fill
`NOT_APPLIED`. Different `durability` went unnoticed.

## Where it lives

| Option | Result |
| --- | --- |
| A hash of the declarations in each heartbeat | Cannot tell an appended component from an inserted one, cannot name both sides, and forgets a layout when its last member leaves. Not built. |
| Rows of a system table | Needs an open partition before the first member may hold one, and a second commit beside the admission. Not built. |
| A second register | Two commits, so two conflicting members could both pass the check. Not built. |
| **Part of the cluster record** | One commit admits and extends. |

It precedes the members in the record, so a state broadcast omits it with the shared prefix, and a member that receives the same bytes
does not decode them. Voters still receive and sync it with each commit, hence the limit of 1 MiB. A process sends its declarations only while it knows
a coordinator and is not admitted. Nothing that a failure changes is in the catalog: the required processors are derived from the member list.

Only the coordinator refuses. A member could refuse itself from its saved catalog, but that may predate an operator's change, and
a restarted cluster needs every voter's reply. A refused voter therefore stays for up to 2 s, and the others start without it.

## Undeclared tables

The earlier README never declared its table. Declaring a table at its first use would keep that program running, but would also declare
a misspelt one, which is the fault. So it is an error that names `addTable`. An object that another member has declared passes, because
its layout can be checked; that keeps callers without processors working, and lets the commands fit any retention.

A reused row remembers the catalog that it has passed, so a read pays one comparison. Other objects are looked up by a 64-bit fingerprint. Comparing `Table` references would have been as cheap, but a
program that calls `Table.of` repeatedly would grow the set without bound. A flag in the `Table` would be wrong for two grids in one JVM.

## Appending was not quite safe

Old processors already kept unknown components, and threw for unknown constants. Two cases were silent:

- An old member's `put` erased the appended components. The primary now knows the full layout, counts the components in the put, and keeps
  the stored rest. A member pads its puts to its own layout, since it may have read a shorter row.
- An old primary ignored an appended argument. It now rejects the call unless that argument is zero. Making the processor uncallable instead
  would need each owner's layouts in the member list, and would also stop the calls that are safe.

A renamed component is refused, although its bytes are unchanged: two renames are a reorder. A missing `@DecimalPlaces` is scale 0, not
"unknown", or the build that first states a scale could also change it.

## Changing settings

| Option | Result |
| --- | --- |
| The first member after a stop decides | One wrong file has every right member refused. |
| A command on the running cluster | The catalog would say `fsync` while the members still do not sync. |
| **All voters and replica holders agree, while no admitted member runs** | Editing the files at the nightly stop just works. The same rule gives the first catalog. |

A longer retention follows that rule. A shorter one needs the command, because omitting an option on every host is unanimous too. Taking
the longest declared retention at any admission was rejected: one typing error would refuse every later restart.

Waiting for absent holders without a timeout would let one lost disk block an upgrade, so the wait ends 3 s after the last arrival. A holder that
comes later is checked like any member, and waits if it stores a table that the catalog lacks.

## Required processors

| Option | Result |
| --- | --- |
| What all admitted owners have | After a stop there are none, so a process without processors that starts first is an owner. One new build that starts first disqualifies the rest. |
| A flag in the catalog, set when all owners have a version | The failure of the last old owner changes the catalog during a failover, and a nightly deploy that replaces a version needs an operator. |
| **Absent owners count while too few are admitted to serve** | The member list keeps them for as long as they hold replicas. When the last is replaced, the requirement lapses. |

## Found by the simulator

Seed 280 of the first 1,500 with wrong builds: a member started with `process_crash` in an `fsync` cluster, and lost power before its refusal.
Opening the log had already recorded that its end might be unsynced, so three partitions waited for an operator. The manifest now records
that only when a member begins to serve replicas.

A later seed restarted the only eligible owner while two members without the processor were listed. No earlier owner remained, so the rule of
half the would-be owners applied, promoted those two, and stopped the calls. That rule now applies only if the previous requirement leaves no owner.
