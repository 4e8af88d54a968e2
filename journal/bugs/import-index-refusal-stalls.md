# An import that an index refused committed, and stopped the shard

`postgres/import-index-refusal-stalls`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** A value of 4,000 characters was imported into an indexed text column. The node stayed `recovering` with "index row size 4024 exceeds btree version 4 maximum".

**Cause.** Staged tables have no indexes, and the trial insert ran only for triggers, partitions and cross-row constraints.

**Fix.** It also runs if an index has an expression, a predicate, or a column of unlimited size.

**Test.** `TrialTest.refusesImportThatAnIndexRefuses`.

**Cost.** Such imports are inserted twice.
