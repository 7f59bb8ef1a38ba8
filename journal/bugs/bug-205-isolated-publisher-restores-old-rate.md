# A publisher that was cut off restored its old FX rate in every book

**Found by** independent, model-run testing of release 0.4.

**Symptom.** Publisher A published 1.10 while it was isolated, and B delivered 1.20 14 s later. When A's network returned, the exposure fell from 1,200,000 to 1,100,000, and a refused buy was accepted.

**Cause.** A rate was repeated without a bound, and stamped with the time of its application. A tick without a `markTime` had the same fault.

**Fix.** Both carry the time of their publication, on their partition's clock, and replace no value that is newer. Their age starts then too.
Each result returns that clock, from which `PartitionClock` bounds its offset from `System.nanoTime`. A partition's first update only asks for it, and an update whose time proves too early is sent again.
Three simpler fixes were rejected. A stamp from the publisher's wall clock lets a slow clock drop every new rate. A bound on the repetitions misses the first attempt, which the grid retransmits for 10 s.
A generated `markTime` makes the book refuse a direct `MARK` without one for a minute.

**Cost.** One more round trip for a publisher's first update in each partition. Two ticks of different publishers within 1.1 s, or two rates within 0.1 s, still apply in the order of their arrival: a position stores its mark's time in seconds.

**Test.** `DelayedPublisherTest.delayedValuesReplaceNoNewerOnes` and `delayedValuesReplaceOlderOnesAndKeepTheirAge`.
