# Record encoding and field access

**Problem.** A Java record must be enough to declare a table, the hot path must not allocate, and a component must
be addable while old processes run.

**Options.**

- SBE flyweights: constant offsets, but an XML schema and a code generator in each user's build. Not built.
- Tagged fields, as in Protocol Buffers: free evolution, but each access scans the row, and every host receives
  the tags with each update. Not built.
- Chosen: components in declaration order with no header, reached through field handles. Evolution is append-only.
  A short value reads as zeros and a long value keeps its tail, which also makes arbitrary bytes harmless.

A handle is a record, because the JIT compiler treats a constant record's components as constants. Components after
a string need a walk over the length prefixes, so fixed-length components should come first. A whole record is
converted by one composed method handle in each direction.

**Numbers.** `SchemaBenchmark`, six longs, one short run, measured on a loaded machine:

| Operation | ns | Bytes allocated |
| --- | --- | --- |
| Read a field | 1.7 | 0 |
| Write a field | 2.5 | 0 |
| Encode a record | 12 | 0 |
| Decode a record | 45 (error 503; too noisy to use) | 64, the record |
| Set a 20-character key | 32 | 0 |

String keys go through the JDK's `CharsetEncoder` with reused buffers. An unpaired surrogate is an error, because
the usual replacement by `?` would map two keys to one.

Table and processor ids are a CRC-32C of the name, so members agree on them without coordination. `GridConfig`
refuses a collision among the tables or processors that one member registers.
