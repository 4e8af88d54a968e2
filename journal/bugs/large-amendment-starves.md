# A large amendment never committed while small ones changed its document

`core/large-amendment-starves`. Found by a model tester of the core.

**How it showed.** One client set a field of a document four times a second. An `upsert` of 100,000 items at another mediator lost every race, and got 429 after about 22 s, in 4 of 4 tries.

**Cause.** The log accepts the first of two conflicting commits. Large requests are not forwarded to the document's owner, and only the loser learns of a conflict.

**Fix.** After a large or slow attempt has lost, its mediator takes the document's lease (`DocumentLeases`): the other mediators finish their running attempt, and start no other until the lease is released or expires. Safety still rests on the log alone.

**Test.** `AmendmentOutcomeTest.largeAmendmentCommitsWhileAnotherMediatorKeepsAmendingItsDocument`.

**Cost.** That document's other amendments wait for the large one, and get 429 after 20 s. If the holder dies, they wait for 5 s plus twice its lost attempt.
