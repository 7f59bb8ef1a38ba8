# One restart without a copied table's retention removed it for good

**Found by** independent, model-run testing of release 0.4.

**Symptom.** The cluster adopted the missing retention. `set-retention` then refused that table, and every member of the original build was refused.

**Cause.** No retention counted as a longer one, which a restart adopts. `set-retention` gives no copied table its first retention.

**Fix.** That change is not adopted, so such a build is refused, as for a shorter retention. Letting `set-retention` apply to every table would let one wrong name delete all positions.

**Cost.** A copied table's retention can only be lengthened, not removed. A catalog that has already lost one stays so.

**Test.** `CatalogMergerTest.restartAdoptsNoRemovalOfCopiedTablesRetention`.
