# The advice to ignore an export's three state columns did not work

**Found by** independent model-run testing of the fixes of the import.

**How it showed.** The import was refused again, for a column that it listed as ignored.

**Cause.** The other five columns still made a state, whose missing values were compared as 0.

**Fix.** Without those three columns, the state takes the cluster's values.

**Cost.** None.

**Test.** `RepeatedImportTest.ignoredStateColumnsKeepValuesOfCluster`.
