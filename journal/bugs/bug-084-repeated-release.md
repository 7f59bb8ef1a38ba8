# Bug 84: a release that ended as `UNKNOWN` could not be repeated safely

**Found by** independent model-run reproduction of the documented limits (K23).

**How it showed.** The repeated release of 400 freed 400 of another reservation, and 800 more was granted.

**Cause.** `RESERVE` had only an amount, so nothing could tell a repetition from a second release.

**Fix.** `AmountArguments` has an optional `updateId`. An applied id is stored for 7 days, and its repetition is `DUPLICATE`,
which also tells the caller the first outcome.

**Other options.** Requiring the id would break every program that reserves, including those that never repeat a call.

**Cost.** One table, and one row for each call with an id. A call without one is as before: only the caller knows whether two
equal calls are one.

**Test.** `ReservationTest.repeatedReleaseWithIdFreesNoOtherReservation`.
