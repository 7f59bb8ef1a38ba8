# Bug 132: commands exited with 0 although their output was not written

**Found by** independent model-run testing of the operator's commands.

**How it showed.** `status --json` wrote nothing to a full disk. `export` replaced a symbolic link, and left the old export at its
target.

**Cause.** `System.out` swallows errors, and the atomic rename replaces the link itself.

**Fix.** Every command checks its standard output before it exits. `export` resolves links, and refuses anything but a regular
file.

**Cost.** A command whose reader closes the pipe early exits with 2.

**Test.** `EnvironmentTest.commandFailsIfItsOutputIsNotWritten`, `exportWritesThroughSymbolicLink`.
