# Bugs O14, O31 and O45: limits that have no fix

Each was stated in the manual, and examined again by reading. None lets a granted order pass a limit.

## O14: checks without a decision record

| Case | Why it stays |
| --- | --- |
| A holder dies before it reports | `tryReserve` returns before anything has left its process, and a host can die in that instant. A record that survives needs a round trip first, which is `reserveOrder` without an allowance. The venue's statement has the order. |
| `RESERVE_ORDER` refuses | Its outcome must be `REJECTED`, which released programs test, and a rejection stores nothing. `reserveOrder` applies instead, and records the refusal. |
| `tryReserve` refuses | Recording is possible, but not for every refusal: a loop at a halt makes millions a second, and a book keeps 1,000,000 records. They would evict those of the accepted orders. `reserveOrder` repeats the check at the owner, which records it. |
| `RESERVE` | It has no order, and is a part of the main job's updates. Recording is possible, at 200 bytes and two more row writes each. Not built. |

[decision-records.md](../decisions/decision-records.md) has the options for the second and the third. The guide said that each check leaves a record; it now names these cases.

## O31: `RESERVE` without an `updateId`, repeated after `UNKNOWN`

A second release of 70 and the repetition of the first are the same call: the same caller, book and amount. The grid already recognizes its own retransmissions, and only the application knows which
of the two it means. Refusing calls without an id would break every released program, and decide nothing: a wrapper that draws a new id for each attempt has the same bug.
A repetition with its `updateId` is rejected. See [bug 84](bug-084-repeated-release.md).

## O45: numbers that the caller encodes in the wrong scale

A quantity of 100 with four decimal places is the valid quantity 0.01, so no value shows the mistake. The forms that take a `BigDecimal` cannot make it, and a bare id of a named instrument is refused
unless the caller states that it has encoded the numbers. Passing the number of decimal places too would only ask the same caller for a second statement. A wrong price is caught by the collar, if the book has one.
Over HTTP, the `risk.` tables are the stored rows, whose scale depends on each row's instrument; the views of the same reader decode them.
`InstrumentTermsTest.refusesOrderFor100WhoseCallerOmitsDecimalPlaces` is expected to fail.
