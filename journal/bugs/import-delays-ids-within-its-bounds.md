# An import delays the documents between its ids

`known/import-delays-ids-within-its-bounds`. **Open.** It is what remains of [the pause of all amendments](import-pauses-postgresql-amendments.md).

**Found by** a model tester of the known defects.

**How it shows.** While a PostgreSQL source attaches a large import, a query or an amendment of an older document waits for seconds if its id lies between the import's smallest and largest. So does any amendment that involves a trigger or a constraint value, and on MongoDB any amendment. No answer is wrong.

**Cause.** A node knows only the bounds of a pending import. A trial of a constraint needs the state after it.

**Attempt.** The fix of the pause released the amendments whose outcome provably does not depend on the import. Releasing the others on the strength of reservations alone was rejected: a wrongly accepted change stops the shard.

**Proposed fix.** Look an id up in the staged load instead of comparing it with the bounds. A search would have to read the staged tables too.

**Test.** The script of this name in `docfed-system-tests/src/test/known-issues`, which is expected to fail.
