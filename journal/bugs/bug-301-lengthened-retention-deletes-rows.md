# A copied table kept deleting rows after its retention was lengthened

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** After `set-retention 2s` was corrected to `1h`, 61,000 of the 89,000 rows that were still present disappeared within 20 s.
- **Cause:** The expired version of a table only rose. In a replicas-only table such rows are already absent, but in a copied one they are present until a paced pass deletes them.
- **Fix:** When the retentions change, and at the start of each epoch, a copied table's expired version falls to what the history of appends proves for the present retention. A pass beyond that ends.
- **Cost:** After a failover, a delete can be later by a sixteenth of the retention, or 1 s. No format changes.
- **Test:** `CopiedRetentionTest.lengthenedRetentionKeepsRowsThatWereDueButPresent`, also with a failover; and the script.
