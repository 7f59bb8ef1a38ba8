# O43: an upgraded backup passed for the cluster of an export

**Found by.** The manual and the journal admitted it; independent, model-run testing listed it as a wrong answer.

**Symptom.** A backup that lacked a round trip of release 0.1 or 0.2 had the same `executions_checksum`, so a resend of those fills would have been booked twice.

**Cause.** Those releases stored no checksum of their fills, so only the quantities counted.

**Fix.** If no position of a traded book has such a checksum, the time at which this cluster first found its untimed ids counts too. Copies that were upgraded separately differ in it.
A digest of the ids would have scanned the partition for each book, and changed whenever one expired.

**Cost.** One update for each such book, in an export and in its import. The checksum of an export of release 0.4 is still accepted.

**Test.** `ExportStateTest.upgradedCopyThatLacksRoundTripRefusesExport`.
