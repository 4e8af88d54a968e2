# A forced adoption never finishes if a unique value has passed between documents

`operator/forced-adoption-replay-stalls`

**Found by** a model tester of the operator's tools.

**How it showed.** A managed PostgreSQL table has a `UNIQUE` column. Amendments set document 1 to B, then to C, and document 2 to B. Release the database, add an unrelated row, and force the adoption. The node stays `recovering` with "duplicate key value violates unique constraint", although the rows are valid and the owner changed no amended document. By the code, the owner's table is meanwhile left half replayed, with old values in the rows of earlier amendments. 2 of 2 runs; the control passes.

**Cause.** `LogFollower` replays every amendment from position 0 over the final rows, so intermediate values meet later ones. Multi-column checks, foreign keys and transition triggers should fail in the same way (not run).

**Fix.** `ForcedReplay` merges a document's amendments, and applies the result as soon as a trial accepts it. Until then it applies the original changes. Applying only merged changes was rejected without being built: an older database needs the intermediate values to free a unique one. A document with more than 4 MiB of changed rows is replayed as before, and can still conflict.

**Test.** `LaterAdoptionTest.forcedAdoptionKeepsTheFinalRowsAndExpiresEarlierSnapshots`, which failed before the fix.

**Cost.** A history read and a trial for each amended document, and no batches, at a forced adoption. Not measured.
