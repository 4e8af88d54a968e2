# A dry run wrote to another database through dblink

Fixed.

**How it showed.** A delete trigger removed a document's files with `dblink_exec`. The dry run of a drop ran the trigger and named no unmapped data. The remote delete commits by itself, so a preview had that effect too, and an amendment had it once for each dry run.

**Cause.** Every check assumed that a rollback undoes what the owner's code does.

| Option | Verdict |
|---|---|
| Detect the call by `track_functions` or `dblink_get_connections` | Only after the remote commit. The first needs a superuser, and the second misses unnamed connections |
| Refuse every trigger in a database that has dblink | Stops sources whose owner uses it only for reports |
| Search the catalog and the functions' sources before each dry run | Chosen: `ExternalCalls`. A database without such functions pays one indexed query |

The search overestimates: a name in a comment counts, and so does a trigger of a table that a function only reads. `dblink()` can run a `DELETE ... RETURNING`, so no call is known to be a read. `transactional_functions` is the owner's declaration for both.

**Limits.** A function that is replaced between the search and the dry run, a few milliseconds later, still runs once. A commit that precedes the trigger is applied with it.

**Test.** `ExternalCallTest`, of which 13 cases failed before, and `LiveAmendmentTest.refusesWritesWhileATriggerCanCallDblink`.
