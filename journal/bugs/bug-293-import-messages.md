# Bug 293: two statements about imports were false

**Found by.** Independent, model-run testing.

**Symptom.** A file with its limit on a EUR row loaded with `--base-currency`, and the next morning was refused without it, as "EUR differs from USD". A repeated file of limits was told that "these positions" need `--as-of`.

**Cause.** The reader took such a limit to be in its row's currency. One message served both kinds of file.

**Fix.** A limit that equals the stored one needs no option. A new or changed one is refused with the option's name: reading it as the base currency without asking would give a yen desk 150 times its limit. A file of limits has its own message.

**Cost.** None.

**Test.** `NamedImportTest.limitOnForeignRowNeedsBaseCurrencyOnlyIfItIsNew`, `ExportStateTest.repeatedFileOfLimitsNamesItsRemedy`.
