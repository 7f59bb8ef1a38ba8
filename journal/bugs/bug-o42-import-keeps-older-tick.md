# O42: a plain import kept a tick that preceded its file

**Found by.** The manual and the journal admitted it; independent, model-run testing listed it as a wrong answer.

**Symptom.** The import said that the tick "is newer than the file", and completed without the file's mark.

**Cause.** Any tick of the last minute counted as newer.

**Fix.** Only a tick after the file's last modification does. Refusing the difference would have stopped a plain import beside a running feed.

**Cost.** A mark's time has whole seconds, so a tick within a second after the modification may yield to the file until the next one.

**Test.** `ExportStateTest.tickThatPrecedesFileDoesNotReplaceItsMark`.
