# Upgrading the risk rows at a member's join

**Problem.** Three bugs needed a fact about the whole cluster after an upgrade: the firm's guard ([374](../bugs/bug-374-upgrade-leaves-guard-unset.md)), the unmarked positions ([383](../bugs/bug-383-stored-book-lacks-new-flags.md)),
and whether an old release's closed orders can exist ([255](../bugs/bug-255-new-book-scans-closed-orders.md)). A processor sees one routing key, and no code of the risk model ran at a start.

The options were compared by reasoning; only the last was built.

| Option | Result |
| --- | --- |
| A step in the upgrade procedure | It was there. A forgotten step grants orders in a halted firm. |
| Refuse until a command has run | A new cluster cannot be told from an upgraded one, so every first program would be refused. |
| A book's first reservation scans its positions | A lookup in every later order. The scan blocks the primary, and a rejection discards it; in a very large book it could cause a failover each time. It gives no guard. |
| A background task | Orders pass until it has run. |
| **A hook that `Grid.join` runs** | The caller's own member has done it before its first call. The scan reads the local copy, and blocks no primary. |

The core gained `GridConfig.Builder.addJoinHook`, which knows no trading term. `stategrid member` runs the hooks too. One cluster value ends the work, so a later join reads only that value.
Until then, a member that joins needs the heap for one partition's positions, as any scan does.

A member that does not copy the positions publishes the guard, and leaves the rest to one that does; meanwhile [each book counts its own](../bugs/bug-590-order-before-upgrade-count.md). A program that registers the processors one by one, without `registerWith`, relies on the other members.
A restored cluster has no cluster values, so it repeats the upgrade, which a backup of 0.4 needs.

## Evidence

Three members and a client of release 0.4 stored their books, and restarted with each build.

| First call after the upgrade | Before | Now |
| --- | --- | --- |
| An order in a new book of a halted firm | `APPLIED` | `HALTED` |
| An order beside a position without a mark | `APPLIED` | `NO_VALID_MARK`, until its tick |
| `RESERVE` of 101 beside a traded or a loaded exposure of 900, under a limit of 1,000 | `APPLIED` | `LIMIT_EXCEEDED` |
