# A node kept refusing its mapping after the right dump was restored

`databases/mapping-refusal-outlasts-restore`

**Found by** a model tester of the managed databases. No release had it.

**How it showed.** A node started on a PostgreSQL copy from before a remapping, and reported "restore a later one". After that restore, queries still got 503. A node that had been ready before both restores recovered by itself.

**Cause.** `DefinitionCheck` cached the result of the comparison at a node's start, so that its retries would not scan. The result also depends on the database.

**Fix.** A refusal expires after one second plus four times the duration of the comparison. It stays in force if the next comparison cannot reach the database.

**Test.** `MappingComparisonTest.repeatsARefusedComparisonWithoutARestart`, seen to fail without the fix.

**Cost.** A node that was refused at its start scans its database for up to a fifth of the time.
