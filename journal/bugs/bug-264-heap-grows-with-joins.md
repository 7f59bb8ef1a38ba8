# An owner's heap grew with each join of another member

- **State:** Fixed, apart from the replay protection's entry.
- **Found by:** independent, model-run testing of release 0.4: 3.3 KB for each of 2,042 joins.
- **How it showed:** Class histograms of three owners around 2 x 180 joins of real processes grew by 2.5 to 3.2 KB for each.

| Part | Bytes for each join | Bound |
| --- | --- | --- |
| The collector's filler objects | 800 to 1,400 | They are not live data. |
| `CipherGuard`'s replay window and cipher of that member | About 1,400 | 8,192 members, so about 11 MB of heap. Beyond that, 16 bytes in a hash table remain for each, or a recorded command could be replayed. |
| `PeerTable`'s clock bounds of a new host instance, such as a command | 96, and a map entry | None |

- **Fix:** `PeerTable` keeps the bounds of the latest 1,024 former hosts.
- **Rejected:** Weak references, which say exactly whether a call still uses the bounds. A host's return would then depend on the collector, and a simulation would not replay.
- **Wrong guess:** that the clock bounds were most of it. The measurement had ended before the replay windows reached their bound.
- **Test:** `PeerTableTest`. `CipherGuardTest` already covers the other bound.
