# `compareAndSetClusterValue` returned true without a commit

**Found by** independent, model-run testing of the fixes.

**Symptom.** One member changed a value from 1 to 0. Another, which had not learned that, asked for 0 to 1 and got true. The value stayed 0.

**Cause.** The call took its member's copy of the new value as proof. The risk model was not affected, because its values never recur.

**Fix.** Each write stores a random id beside the value, and a call returns true only when it learns its own. If it may have missed its own commit behind a later one, it throws.

**Cost.** 8 bytes for each value. A name stays in the catalog when its value returns to 0.

**Test.** `ClusterValueTest.oneOfConcurrentWritersWins`.
