# `get` ignored a parent's halt, and several messages named no remedy

**Found by** independent, model-run testing of release 0.4.

**Symptom.** `get` printed `halted=false` and a headroom during the halt of the firm. Other messages lacked the book, `--create`, `--revoke`, the allowance or the default address.

**Cause.** `get` read only the book's rows.

**Fix.** It also reads and prints the halts of the desk and the firm, or says after 5 s that they are unknown. Each message names its cause and the next step.

**Cost.** `halted=true` now also means a parent's halt.

**Test.** `ControlCommandsTest.getShowsHaltsOfParents`, `refusesBadInput` and `bookLeavesItsDeskOnlyByMove`.
