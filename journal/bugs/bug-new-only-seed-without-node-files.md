# N36: the only seed did not rejoin after the loss of its node files

- **Found by:** the seeded simulation, after the fix of [bug 81](bug-081-missing-node-files.md).
- **Symptom:** The member waited with "moved or copied", although the cluster ran.
- **Cause:** A directory that is restored from its recovery copy counts as moved, and a moved directory contacts only its seeds.
- **Fix:** A directory that runs at the address of its former id is no copy, and contacts the members that it knew.
- **Cost:** None.
- **Test:** `StorageFaultCasesTest.onlySeedRejoinsAfterLossOfItsNodeFiles`.
