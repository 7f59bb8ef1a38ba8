# K55: one lost voter and one restart need an operator

Admitted by the manual, and not changed. With voters A, B and C, let A and B commit a state, A be lost, and B restart. B and C
cannot tell that from the case in which B was restored from a backup and the state exists only on A. Resuming would break the
promise that one old directory loses nothing. The voter model shows the fork (`TRUST_RESTARTED`), and a clean stop is no evidence,
because a backup of a stopped member looks the same. One of two voters alone cannot tell a lost peer from a network split.

The cluster refuses, names the absent voter, and serves again when it returns or after `accept-loss`, which loses nothing with one
lost disk. The related case of a moved voter is fixed: [bug 113](bug-113-staggered-close.md).
