# An order was sent with question marks in its Account

- **Found by:** independent, model-run testing.
- **Symptom:** An order of the book `EQ-Łódź` reached the venue as `EQ-?ód?`, and its report halted every book of the session.
- **Cause:** QuickFIX/J encodes in ISO 8859-1, and replaces other characters silently.
- **Fix:** A book's first order in an instrument is refused if either name cannot be encoded.
- **Cost:** None.
- **Test:** `GatewayNamesTest.refusesOrderWhoseNameTheSessionCannotEncode`.
