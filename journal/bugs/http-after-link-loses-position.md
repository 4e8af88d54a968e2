# A link with `after=KEY` skipped the rest of a list

**Found by** a model tester of HTTP sources.

**How it showed.** A service sorted by the time of the last update, and `?after=KEY` continued after that record's current position. An update of the last record of a page moved it to the end, and a complete answer lacked all later pages.

**Cause.** A parameter named like `after`, `before` or `since` that held the last key counted as a keyset cursor. A name proves nothing about the order.

**Fix.** The guess is deleted. Such a link needs `stable_cursor`, as any other cursor does.

**Test.** `PagingTest.refusesAnUndeclaredLinkThatHoldsTheLastKey`, which was seen to fail without the fix.

**Cost.** Owners of such services add one option.
