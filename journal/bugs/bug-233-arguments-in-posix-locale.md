# Without a UTF-8 locale, commands stored corrupted arguments

- **Found by:** independent, model-run testing.
- **Symptom:** Under cron, a repeated trade with the id `Börse-1` was booked twice, and the books `Köln` and `Kåln` became one.
- **Cause:** The JVM decodes arguments in the locale's encoding, and replaces each other byte by U+FFFD. Only the secret was checked.
- **Fix:** The launcher selects `C.UTF-8` in place of the C locale, and `RootCommand` refuses any argument that still has U+FFFD. `GatewayMain` reads its input as UTF-8.
- **Cost:** A name that an earlier release has stored with U+FFFD can only be addressed by its id.
- **Test:** `EnvironmentTest.refusesArgumentThatTheLocaleCannotDecode`.
