# Cursors and spilling

## Problem

Any mediator must continue any cursor, without duplicates or gaps, and a sort or grouping of any size must run in bounded memory. The options below were compared by reasoning, and only the chosen ones were built.

## Cursors

| Option | Why not |
|---|---|
| State in the mediator | Lost with the mediator, and memory for every abandoned cursor. |
| A row offset | At one snapshot the rows are fixed, but not in a partial answer: a source that fails or returns between pages shifts them. Each page also rereads all earlier ones. |
| The last row's sort key (chosen) | Needs a total order. |

The planner appends tie-breakers to every `ORDER BY`, so one rule serves documents, joined rows and groups: the next page is the rows after the key. Where the scan has that order, the key also becomes its start. Within a 500,000-item document it becomes a filter on the item key, or 500 pages would fetch 125 million items. The cost is that a result without a useful scan order is recomputed for each page. The shell therefore exports in one streamed page.

A wrong first version: whole documents are fetched after the sort and the limit, and a document that this fetch missed (its source had just failed, or is read-only and changed) was dropped. That also dropped the extra row that proves a next page, and ended the cursor early. Now such a row still moves the cursor, and a partial answer refills the page.

## Grouping

Spilling partial aggregates needs an encoding and a merge for each accumulator, and a second mechanism for `DISTINCT` sets. Instead, a full hash table stops admitting groups and distinct values, and their input goes to the external sorter as (keys, aggregate, value). Groups that came early, which under skew are the busy ones, never touch the disk. Groupings that include the identity run on one document at a time, so a `LIMIT` stops their scan.

On 200,000 dossiers (5,785,556 line items), 37 processes on 16 cores of a machine with a load average above 100, one run each, so these show only that it works at that size:

| Statement | Time |
|---|---|
| `SELECT * FROM line_items ORDER BY description, duty`, as 468 MB of CSV | 48 s |
| `SELECT count(DISTINCT description), count(*) FROM line_items` (5,779,150 distinct) | 32 s |
| Three 500,000-item dossiers as 276 MB of CSV, with a 32 MiB heap in the client | 6.2 s |

## Cursors after a restore

A restored log uses snapshot numbers again, so a cursor from before the restore could have continued in another history. This was found by reading, not by a test.
A new signing key for each restore would need every machine's `restore` to agree on it. Instead a cursor holds the log's position with its chained checksum, which the mediator already knows.
Resuming asks the log whether it contains that position. That is one more call a page, unless no commit came in between; it was not timed.

## The resulting design

Every result has a total order. After the keys of `ORDER BY`, ties go by descending identity and then by item keys. Groups and `DISTINCT` rows go by descending identity if it is a key, then by their other keys, ascending.

A cursor holds the statement, its snapshot and the last row's sort key, so any mediator can continue it. In place of a key of more than 65,000 characters it holds the row's number. It is signed, and valid only for its user and that user's current policy. It is not encrypted.

| Order | A page with a `LIMIT` or a page size |
|---|---|
| By the identity, or one header field that is not text | Reads only as far as its last row. The next page starts there. |
| By a numeric or time header field, then other keys | Also reads the ties of its last row. |
| That of `UNION ALL`, or of a filter over a `LIMIT` | Reads from the first row to its last. |
| Any other, or groups that span documents | Reads all matching rows, for every page. Ask for one large page instead: it is streamed. |

Sorts and groupings hold 8 MiB each and spill the rest to the mediator's directory. They handle keys and selected values only: whole documents are fetched last, for the rows that are returned.

## One record file and one sorter

Three modules each framed and checksummed a temporary file, and the mediator had two merge sorts. `RecordFile` in `docfed-storage` now does the first for the segment builder, the source node's staging and the mediator. Queries and change reports share `ExternalSorter`, and differ only in their `Storage`. The importer keeps sorting in RocksDB, because several threads add to its sort and it looks entries up by id.
