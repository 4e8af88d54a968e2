# The forced adoption of an older copy omits amendments and drops

`operator/forced-older-copy-omits-amendments`, fixed

**Found by** a model developer, by reading, as a limit of [keeping the owner's changes](forced-adoption-recreates-partial-document.md). A model tester of the operator area found the third case, also by reading.

**How it shows.** Each case was reproduced on PostgreSQL, with a control that passes.

| The forced copy | Result | The same rows and log arise if |
|---|---|---|
| Lacks an adopted order that was amended | The order and its amendment are missing. | The owner has deleted the order. |
| Has a dropped order with a total from before the first adoption | The order is back. | The owner has reused the id. |
| Has a dropped order within the id bounds of a later file import of release 77807e3b | The order is back. | That import had the same order again. |

**Cause.** A forced adoption serves both to repair an older copy and to accept the owner's changes. In these cases the two have the same input and need opposite results, and the replay leaves the rows as they are. It logs a warning in the first two.

**Fix.** The replay is deleted. [A rebaseline](../rebaseline.md) writes no row, lists each amendment that the database lacks, and exports it as a request.

**Test.** `RebaselineTest.listsTheAmendmentsOfACopyFromBeforeTheFirstAdoption`.
