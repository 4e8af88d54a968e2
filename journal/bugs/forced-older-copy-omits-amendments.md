# The forced adoption of an older copy omits amendments and drops

`operator/forced-older-copy-omits-amendments`, open

**Found by** a model developer, by reading, as a limit of [keeping the owner's changes](forced-adoption-recreates-partial-document.md). A model tester of the operator area found the third case, also by reading.

**How it shows.** Each case was reproduced on PostgreSQL, with a control that passes.

| The forced copy | Result | The same rows and log arise if |
|---|---|---|
| Lacks an adopted order that was amended | The order and its amendment are missing. | The owner has deleted the order. |
| Has a dropped order with a total from before the first adoption | The order is back. | The owner has reused the id. |
| Has a dropped order within the id bounds of a later file import of release 77807e3b | The order is back. | That import had the same order again. |

**Cause.** A forced adoption serves both to repair an older copy and to accept the owner's changes. In these cases the two have the same input and need opposite results, and the replay leaves the rows as they are. It logs a warning in the first two.

**Why it is open.** No rule on the rows and the log is right for both. Repeating every change is the earlier design, which [recreated partial documents, deleted the owner's rows](forced-adoption-recreates-partial-document.md) and [deleted imports](forced-adoption-deletes-import.md). A fix needs the operator to state which kind of database is forced, which was not built. Even then, the log lacks a missing document's unamended items.

**Test.** `known-issues/known/forced-older-copy-omits-amendments.py` shows the first two cases as an expected failure. The third needs the earlier release.
