# A forced adoption never finishes if a unique value has passed between documents

`operator/forced-adoption-replay-stalls`

**Found by** a model tester of the operator's tools.

**How it showed.** A managed PostgreSQL table has a `UNIQUE` column. Amendments set document 1 to B, then to C, and document 2 to B. Release the database, add an unrelated row, and force the adoption. The node stays `recovering` with "duplicate key value violates unique constraint", although the rows are valid and the owner changed no amended document. By the code, the owner's table is meanwhile left half replayed, with old values in the rows of earlier amendments. 2 of 2 runs; the control passes.

**Cause.** `LogFollower` replays every amendment from position 0 over the final rows, so intermediate values meet later ones. Multi-column checks, foreign keys and transition triggers should fail in the same way (not run).

**Fix.** `ForcedReplay` merges a document's amendments, and applies the result as soon as a trial accepts it. Until then it applies the original changes. Applying only merged changes was rejected without being built: an older database needs the intermediate values to free a unique one.

**Test.** `LaterAdoptionTest.forcedAdoptionKeepsTheFinalRowsAndExpiresEarlierSnapshots`, which failed before the fix.

**Cost.** A history read and a trial for each amended document, and no batches, at a forced adoption. Not measured.

## A document with more than 4 MiB of changed rows

**How it showed.** The merged rows were on the heap, so such a document was replayed with its intermediate values. A model developer created one with 600 items of 10 KB, and passed its unique value to another document. The forced adoption stayed `recovering` with "duplicate key value violates unique constraint".

**Fix.** `MergedHistory` writes every document's row changes to a `RowSpool`, sorts them there, and decodes the merged change in parts of 4 MiB. Each part is a transaction, so a journal record tells a reopened store that its partial commit consists of merged parts, and not of the original ones. Reading the history again for each part was rejected as quadratic. Applying the parts outside a commit was rejected, because after a crash a database that began empty would no longer match its checksum.

**Test.** `LaterAdoptionTest.forcedAdoptionKeepsTheFinalRowsOfALargeDocument`, seen to fail without the fix. A trigger fails its last part once.

**Cost.** At a forced adoption, a journal read for each amendment, and for each document a temporary file as large as its history, with 8 bytes of heap for each row change. While a database that is older than the log refuses a document's final values, each of its amendments repeats the merge. Not measured.
