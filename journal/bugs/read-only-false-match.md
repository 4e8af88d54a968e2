# A read-only source's filter and values came from different states

`leads/read-only-postgresql-false-match`, `mongo-http/read-only-false-match`, `mongo-http/read-only-row-filter-leak`

**Found by** model testers of MongoDB and HTTP, and of earlier leads.

**How it showed.** An owner flipped rows between two states, each with one atomic update. `SELECT max(duty) WHERE duty < 50` was 100, and `WHERE level = 'PUBLIC' GROUP BY level` had a group `SECRET`. A user with the row filter `level = 'PUBLIC'` read a note that only the secret state held.

**Cause.** The filter and the values were read in two subqueries. Only conjuncts whose fields were selected anyway were checked again, and aggregates checked none.

**Fix.** `RecheckedFetch` fetches the filter's fields, and the document's existence, in the same subquery as any value of a read-only source, and applies the filter to them. The header is read once for all of them, so that this also holds without transactions. The same mistake was in four more places:

- Counts and sums over items are no longer pushed to a read-only source that the query also reads otherwise. An average was two subqueries.
- Shown documents were fetched after the sort, and could contradict the row's other columns. `RetainedDocuments` now keeps them in a temporary file from the scan on.
- A document that the last fetch dropped left a `LIMIT` short. Later rows now replace it.
- With a materialized view, a read-only partition was read in two rounds.

**Test.** `ReadOnlyDifferentialTest` changes three documents before every subquery, and requires the answer of one combination of their states.

**Cost.** Such queries fetch more fields and items. A sorted result with whole read-only documents takes disk space, and about 64 bytes of heap, for each document that it reads. Not measured.
