# Bug 151: a syntax error in a settings file printed the secret

**Found by** independent model-run testing of the limits and guards.

**How it showed.** The error quoted the line with `cluster_secret`.

**Cause.** The YAML parser's message includes the text around the error.

**Fix.** An error in a settings file gives only the line number. So does one in a scenario that mentions a secret.

**Other options.** Hiding only lines with the setting's name would miss the secret's own file, passed to `--settings` by mistake.

**Cost.** The message is less specific.

**Test.** `RunCommandTest.syntaxErrorOfSettingsFileDoesNotPrintItsText`.
