# The firm's limit and halt missed `RESERVE_ORDER` in an unlisted or a later book

**Found by** the project's own list of known issues; independent, model-run testing ranked it as a wrong answer.

**Symptom.** With a limit of the firm, a checker refused an unlisted book, and `RESERVE_ORDER` granted the same order. A book that was created during the firm's halt traded.

**Cause.** The processor sees only its book's rows, and nothing can write to a book that does not exist yet.

**Fix.** [The firm's guard](../decisions/firm-guard.md). Once the firm has a limit, an unlisted book refuses `RESERVE` and `RESERVE_ORDER` as `UNLISTED_BOOK`, unless an operator has detached it. The firm's halt binds every book.
A desk's limit says nothing about other books, so it refuses none; nor does anything change without a hierarchy.

**Cost.** A program that reserves directly beside a limited firm needs `set-limit --book BOOK --detach` once. The check is one lookup in a map of at most two entries.

**Test.** `FirmControlsTest.firmLimitRefusesUnlistedBookUntilItIsDetached` and `firmHaltBindsBookThatIsCreatedOrDetachedLater`; `ControlCommandsTest.firmHaltBindsBookThatIsCreatedLater`.
