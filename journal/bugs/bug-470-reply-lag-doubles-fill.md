# Bug 470: the lag of a reply doubled a fill that the file included

**Found by.** Independent, model-run testing of the fix of [O24](bug-o24-venue-clock-behind-cutoff.md), before any release.

**Symptom.** `SendingTime` was 20 s behind a correct `TransactTime`, or had been at an earlier statement. A fill during a disconnection was imported within that time, and resent later. The book traded with -1,000 for -500.

**Cause.** The lag of a reply counted as proof, like that of an acknowledgement. The wrong guess was that a false lag always puts the fill into the future; it does so only while the report is younger than the lag. A lag of 0 was never stored.

**Fix.** The reply's lag is stored apart, at each statement. A fill that only it puts after the import is added and halts the book, as any other that the file may include.

**Cost.** At a venue whose clock is behind, another trader's fill within that lag after an import with a cutoff of about now needs an operator. Release 0.4 dropped it silently.

**Test.** `TradeTimesTest.booksFillOfOtherTraderIfReplyHasShownLagThatFitsIt`.
