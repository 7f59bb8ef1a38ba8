# Bug 711: a leaving writer failed when its successor paused

**Found by** the simulation, in seed 411730 of 30,000 at `06d6c63c`. Release 0.4 has the same code.

**How it showed.** A host's writer was leaving, and its only sibling had taken the copy over. The sibling paused for over 250 ms before the writer had retired. The writer led again, and its agent ended with `NoSuchElementException`.

**Cause.** A new leader assumes that the late one is its successor, with its own priority. A leaving process has the priority 0, which adds no candidate, and the code then took the last of the list. With a third process, that was merely another candidate.

**Fix.** That priority assumes no successor. The ordinary choice among the reported candidates applies.

My first two tests passed without the fix: one had the standby leave, which retires at once, and the other had a third process.

**Cost.** None.

**Test.** `HostCopyTest.leavingWriterLeadsAgainIfItsSuccessorPauses`, in the simulator. On real processes, the old code failed in 8 of 8 rounds, and the fix passed 12 of 12.
