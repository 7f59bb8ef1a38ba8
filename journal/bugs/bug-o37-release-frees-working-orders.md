# Bug O37: `allowances --release` frees the cover of working orders

**Found by** the manual's own list of limits.

**How it showed.** A holder that is no source died with unrecorded orders that still worked. The command released its allowance, and nothing reserved them.

**Cause.** `releaseAllowance` takes the venue's working orders, and the command always passed an empty list: a default stood in for a missing value.

**Fix.** Without a list, the owner releases only the allowance of a source that has had its statement, or one that holds nothing. The command takes the list as `--working-order`, or `--no-working-orders`.

**Cost.** A script that releases such a holder must state one of them. A gateway needs neither.

**Test.** `ControlCommandsTest.revokesAndReleasesAllowanceOfCrashedProcess`.
