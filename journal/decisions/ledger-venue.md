# The gateway is tested against a venue's own ledger

**Problem.** `GatewayRandomTest` passed while five kinds of ordinary traffic granted an order past the limit. It had one book and one price, so a wrong
mark was invisible. It never imported. It ended at the first refusal after a fault, so refusing forever passed, and nothing after a recovery was checked.

**Decision.** The package `io.stategrid.fix.ledger` has a FIX 4.4 venue whose ledger shares no code with the risk model. It was written from the venue
contract and the public interfaces, before the new gateway's code was read. It asserts three things:

- A book that grants a reservation to any process has the ledger's quantities, exposure and open orders, and no granted order exceeds the limit by the ledger.
- After each fault within the contract, all books resume without an operator. At the end, the largest buy that fits is granted, and one unit more is not.
- Ordinary traffic suspends nothing. Only a bust or a correction may cost a statement, because its order's ids may have been reused.

| Test | Input |
| --- | --- |
| `LedgerFaultTest` | Three books and ten faults for each seed, in random order |
| `ContractViolationTest` | One of 33 violations for each seed. After 22 of them the books must resume; after the others they may refuse. |
| `ReleaseUpgradeTest` | The directories of three releases after a stop and a kill, with and without the morning's import, and then faults |
| `OrdinaryTradingTest`, `ReusedOrderIdTest` | Fixed cases that gave a wrong answer |

`-Dledger.firstSeed` and `-Dledger.seedCount` select other seeds. A failure prints the last `ledger.traceLength` messages.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| What does "up to the messages in transit" allow? | A free-running venue, and any recent prefix of the ledger. A book that resumes too early matches an old prefix, and passes. | The test's thread sends each statement in parts. A heartbeat exchange before each part empties the wire, so the comparison is exact. Only an order behind a burst is compared with each prefix. |
| How is a gateway killed? | Only `SIGKILL`, which costs a JVM start and seldom hits a given update. | In the JVM, just before or after the nth grid update, with the store's files as of that instant. One seed in eight uses `GatewayMain` and `SIGKILL`. |
| How does the venue's time pass? | Real time alone. Statements overlap by 60 s, longer than a seed, so a cursor hardly matters. | Odd seeds start three hours ago, and jump ten minutes at each fault. |
| Where does an archive's ledger come from? | Replaying the script, which diverges silently once the venue's code changes. | The archive holds it as JSON. The release runs as processes, so one generator serves all three. |

A seed fixes the choices but not the gateway's timing, so each finding also needs a fixed case.

## The checks can fail

On `f50aa4d8`, all seven cases of `OrdinaryTradingTest` fail, for example with a quantity of 100 for 500 and an exposure of 195,000 for 9,750,000.

| Mutation of the new code | Failed seeds |
| --- | --- |
| A statement's busts and corrections are dropped | 3 of 3 |
| The cursor is five minutes too late | 3 of 3 |
| An import's cutoff is ignored | 2 of 3 |
| An order that the statement omits is kept | 3 of 3 |
| A reply's count is not checked | 2 of 2 |
| A disconnection suspends nothing | 0 of 3: the lease expired within the test's timeout. The suspension must now precede that expiry. |

## Findings

| Finding | How | Effect |
| --- | --- | --- |
| An order ends live during a statement, which then lists it under a new row key | 24 of the first 33 seeds had a surplus order | A reservation without an order |
| A second order with a working order's `OrderID` counts as a late acknowledgement | A violation | An order without a reservation |
| An order fits only between the two legs of a spread. `f50aa4d8` has this too. | 1 of 16 seeds | A grant past the limit |
| The fix of the first finding keeps one ended order for each `OrderID` | One seed, which failed under an unrelated mutation | A reservation without an order |
| That fix takes the bust of an old order for the end of a listed order with its ids | Reading the fix | An order without a reservation |
| An upgraded book has no cutoff, so a statement books a trade that an old import includes | Reading the design; book 44 of the archives | A trade counted twice |
| The gateway reads a limit price that only earlier releases wrote | One upgrade seed | A needless statement |

The archives also show that `f4c13b4` restored no reservation after a bust and reserved no foreign order, and that `1d28820` reserved a replaced order twice.

**Wrong guesses.** The first version sent a live event before every part of every statement. Amendments then invalidated each statement, and two seeds did not
resume within 15 s. The test now interleaves at most 12 events, so it shows nothing about resumption under endless amendments of reused ids. The first
upgrade test published ticks before the first logon. That renews the time by which an upgraded position tells a new trade from an imported one, so every book
with a trade during the upgrade asked for an import.

**Not covered.** Two sessions on one book, drop copies, statement files, member crashes and accepted losses. The upgrade test applies an import's updates
through the API, because the command cannot reach the archives' remapped addresses.
