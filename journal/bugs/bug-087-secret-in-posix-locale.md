# Bug 87: under `LC_ALL=C`, different non-ASCII secrets were equal

**Found by** independent model-run testing of the process's environment.

**How it showed.** A `stop` with 16 Greek letters stopped a cluster whose secret was 16 Cyrillic letters.

**Cause.** In that locale the JVM decodes each non-ASCII byte of a variable as U+FFFD.

**Fix.** `GridConfig` refuses a secret with that character, which also covers applications that read their own variable.

**Cost.** A cluster that ran on such a secret needs a new one, or a UTF-8 locale.

**Test.** `GridConfigTest.refusesSecretThatLocaleCouldNotDecode`.
