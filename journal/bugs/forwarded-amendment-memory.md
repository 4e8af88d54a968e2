# The stored items of a forwarded amendment were outside the memory budget

`leads/forwarded-amendment-memory`

**Found by** a model developer, from reading the code.

**How it showed.** In a test, a document's owner with a budget of 1 MiB committed a forwarded delete of 12,000 items, and reserved nothing. A body of 64 KiB can name that many items, each of up to 7.5 MiB. No mediator was run out of memory.

**Cause.** The admission controller belonged to the client protocols, so the route for other mediators parsed its requests without a budget.

**Fix.** The node creates the controller for both. A forwarded amendment gets a ticket of its user, for memory only, because its sender already holds a slot.

**Test.** `ForwarderTest.ownerReservesTheStoredItemsThatAForwardedAmendmentEdits`, seen to fail without the fix.

**Cost.** A forwarded amendment that does not fit its owner's budget gets 429, as a local one does.
