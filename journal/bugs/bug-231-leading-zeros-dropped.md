# Bug 231: leading zeros were dropped from codes and accounts

**Found by.** Independent, model-run testing.

**Symptom.** The shares `000001` and `0001` became one instrument, and an order for account `08123456` was sent for `8123456`.

**Cause.** Six places parsed digits as an id, each with its own pattern.

**Fix.** `Registry.isId` accepts a text only if formatting the number gives it back. Digits that fail are a name, also those that exceed 64 bits. `+7`, `7.0` and `1,234` are refused in a file:
`7203.0` had been read as the id 7203 even where `7203` is a name.

An upgraded cluster may hold the code under its number, so a padded name cannot be registered while that id is in use. No command deletes a book or a position, so "in use" had to be a state
that an operator can end: a limit, an exposure or an order of a book; a quantity, a mark, an order or a position limit of an instrument; a book of a desk.

**Cost.** Files with padded ids, which loaded as numbers, need the step in the changelog. The first registration of a padded instrument scans the positions.

**Test.** `NamedImportTest.paddedCodeIsNameUnlessClusterUsesItsNumberAsId`; rows of `RealFileTest` and `PositionReaderTest.namesLineAndCauseOfError`.
