# Errors instead of dropped rows, on data that docfed did not write

## Problem

The [wrapper review](wrapper-review.md) left seven defects as notes in the manual. Each was a wrong answer, a stopped source or a long delay under default settings. They share one cause: the engine's invariants hold for the rows that it writes, and nothing enforced them for an owner's rows, triggers and indexes.

Options without numbers were rejected by reasoning, and not built.

## A pushed filter on read-only PostgreSQL

`status = 'H'` is not true for a NULL or an unknown code, so the row vanished.

| option | verdict |
|---|---|
| `filter OR invalid` in the statement, as on MongoDB | Counts and `EXISTS` never read the value, so they would match it instead of failing. The `OR` also loses the index's order |
| a check inside the statement, as a one-time filter | One snapshot, but it cannot stop where the `LIMIT` did |
| both statements in a repeatable-read transaction | A snapshot taken before a rewriting `ALTER TABLE` or a `TRUNCATE` sees an empty table, and a foreign table cannot be locked first |
| a second statement, limited to the ids that the first one covered | Chosen. It misses only a row that the owner corrects between the two |

`NOT IN (codes)` uses no index, so unknown codes are sought as the ranges between the known ones, sorted by the database. In the test, ten lookups of a rare code among 100,001 rows read fewer than 4,000 rows.

Omitting the check for a `NOT NULL` column exposed another defect: definitions were bound every 10 s, so a new enum label matched nothing until then. Each read now compares the `xmin` of the catalog's rows.

## Ids that two partitions share

A mediator cannot see this: a count adds the partitions' counts, and a filter on the port asks one of them. A check in `docfed config check` would be optional. So the node checks before it becomes ready. Two new nodes would wait for each other, so they answer these subqueries while recovering. The pass is recorded, or every restart would need all other partitions.

A read-only partition can gain a shared id at any time. Checking each answer would cost one call to every other partition, so it repeats the pass, for at most a twentieth of its time. That leaves a window, in which the mediator refuses a fetch that returns a header from two partitions. It also refuses two items with one key when it merges a collection's partitions.

## Triggers

| option | verdict |
|---|---|
| refuse tables with triggers | Excludes audit and `updated_at` triggers, which are harmless and common |
| `RETURNING` | Misses `AFTER` triggers |
| `pg_trigger_depth()` in the statement-level guard | Fires for a cascade that deletes nothing, and for unmapped columns |
| read the written rows back, and a row trigger `WHEN (pg_trigger_depth() > 0)` that compares mapped columns | Chosen. The read-back is in the write's round trip, and reads do not change |

A rule's statements run at depth 0, so rules are refused. The row trigger also guards a partition that is created later, which inherits no statement trigger.

## Unique indexes

| option | verdict |
|---|---|
| refuse such tables, as on MongoDB | Most real tables have a second unique key |
| replay every pending intent in each dry run | Quadratic in a burst |
| reserve the hash of each entered value with the intent | Chosen. `hash_array_extended` follows the type's and the collation's equality |

The holder is a row, not a document: two chunks or two batch members of one document are also checked separately. A value is released only once the node has reached the log's head, because a batch's first commit settles all its intents, and only for checks that began after that. Intents have no abort message, so an aborted amendment holds its values until the horizon.

Three races remained, and each stopped the source:

| race | fix |
|---|---|
| An import took a reserved value | The node checks the import once, after its last load, against the reservations. An amendment that is checked later sees the staged rows. The dry run moved there too, from the end of each load |
| Two imports took one value | The dry run inserts the other staged import first. Hashes were rejected: under an exclusion constraint all rows have one, so an abandoned import would refuse its own repetition |
| Each of two replicas prepared one of two conflicting amendments, since their quorum is 1 | A replica marks an acknowledgement that reserves a value, and the client then waits for a majority. Other writes keep the quorum of 1 |

A foreign key between two documents has the same race. It uses the reservations with the side as the holder, so references share a value and exclude its removal.

## A committed change that the owner's tables refuse

Between the check and the commit the owner can delete a referenced row, or add a constraint or trigger. The source then stayed `recovering` until someone intervened.

| option | verdict |
|---|---|
| hold the check's locks until the commit | They end with the session. Waiting DDL queues ahead of the writer, which then cannot apply the commit that would release them |
| `PREPARE TRANSACTION` | Off by default, and an aborted amendment would hold its locks for 10 minutes |
| rows that pin the referenced keys | Needs triggers on the owner's other tables for the opposite direction, and misses DDL and a replica that did not prepare |
| `session_replication_role = replica` | Needs a superuser's privilege, skips audit triggers, leaves checks on, and leaves a violated foreign key marked valid |
| suspend the refusing objects in the write's transaction | Built, as `override_constraints`. It runs only after a refusal. Trials in savepoints reduce the set, so an audit trigger still fires beside one that raises |

The price is a row that violates the owner's constraint, which is logged and visible as `NOT VALID`. It was the default at first. It is now off, because waiting costs only time, while an override changes an independent authority's schema and data without its consent. A unique index has no such state, and a partial replacement would exempt the document for ever, so one that is created in that window still stops the source.

## Other clients' writes on MongoDB

Each read compared the estimated row count with the expected one. The estimate includes uncommitted rows, so a read during an amendment skipped the comparison. Counts also missed every update and a delete paired with an insert, and an import's recount made a concurrent delete permanent.

| option | verdict |
|---|---|
| wait for the amendment, then compare | Still blind to updates and pairs |
| a checksum in each row, or `dbHash` | A filter skips the changed row. `dbHash` reads everything |
| a change stream in the background | Leaves a window as long as its lag |
| a marker write for each read, awaited in the stream | A journal flush for each read |
| wait until the stream has passed the read's cluster time | Chosen. An idle server needs no further command. The marker is written only after 20 ms without progress |

The engine's transactions begin with an update of the state, and their events share a cluster time. An import's `$merge` is not a transaction, so its inserts are matched to their version records. A restore must clear the finding and a restart must not, so the checkpoint holds the collections' UUIDs, and starts anew only if all have changed.

The stream's progress is read from the resume token, whose format is not a documented interface. An unknown prefix is an error.

Three alternating runs at the store, on 20 shared cores at a load average of 70 to 90, so only the ratios mean much. The read is a count of one id, for 3 s.

| | counts | change stream |
|---|---|---|
| read on an idle server, p50 ms | 13.5, 19.6, 9.8 | 8.2, 14.1, 7.7 |
| read beside about 35 writes/s, p50 ms | 9.6, 9.0, 6.6 | 10.3, 12.1, 9.5 |
| the same, p99 ms | 28, 25, 15 | 39, 33, 34 |
| attach and verify an import of 50,000 rows, s | 1.8, 1.9, 1.8 | 3.3, 3.6, 3.8 |

## Misspelled names

An absent property was NULL on MongoDB and HTTP, so a misspelled nullable field gave wrong answers, and a misspelled array gave no items.

MongoDB can be asked whether any document has the property, and sparse properties are usual there, so one document is enough. A managed source records the result: its own writes create the misspelled property, and dropping the last document with a correct one must not prevent a restart. A service cannot be asked, and a sample may hold only NULLs, so there every record needs the property. `may_be_absent` is the operator's assertion for both.

## Filters that an HTTP service evaluates

A service has no request for "the rows with an unknown code". A periodic full scan would leave a window, and a service with a required binding cannot be scanned. So a parameter is sent only with `validated: true`.

## HTTP paging

| option | verdict |
|---|---|
| compare a total | Not every service has one, and one insert hides one delete. Kept as an extra check |
| read everything twice | Never agrees on a busy service |
| overlap offsets by one record | Chosen; exact for a stable order |
| read the previous page again | Chosen for page numbers, and for pages of one record |

An absent `next` is how many services end, and how a misspelling looks. Remembering that the pointer once resolved would make an answer depend on earlier queries, so a single page needs proof of its own. `first` lost its default for page numbers: 1 silently skips the first page of a service that counts from 0. No number of rereads detects an insertion that undoes a deletion between two requests, so page numbers need `monotonic: true`.

## A large drop on MongoDB

All figures are single runs on 6 cores of a machine with a load average of 45 to 80.

The first guess was one delete statement for each row. One statement for each part took a drop of 200,000 rows from 13.7 s to 7.1 s at the store. Inserting new rows instead of upserting them showed no gain above the noise (21.7 s before; 38.8 s, and 9.1 s for 80,000 rows, after). End to end, the next query still waited for more than 60 s.

Stack dumps showed the cause. Before each part, the node asked twice whether a recent import had brought in the document, and a scanning store answered by reading all its rows: quadratic. Now the answer is kept for the whole commit, an existence test leaves a document after 10,000 rows, and hidden ids are not scanned. Together: the commit takes 14 s, and the next query waits 27 s. MongoDB's profiler gives about 27 µs for each deleted row, so half of that is the server's own work. Removing the wait needs reads at a snapshot that is only partly applied, which was not built.

## Found while rereading the caveats

- A database without side tables was adopted again if it had any row, so an older or half-restored copy answered with too few. The node now keeps a checksum of the adopted rows.
- Both drivers connect without a verified certificate by default. Off loopback the URL must now choose, and an HTTP source needs `https` or `allow_plaintext`.
- A `SOURCE_ERROR` quoted the stored value to any client, whatever its policy hid.
- A disabled guard on PostgreSQL was noticed only at the next start. The periodic check of the connection now tests it.

## Timestamps without a zone

They were taken as UTC, which shifts every value of an owner who stores local time. `time_zone` now has no default. PostgreSQL's catalog shows whether it is needed. MongoDB and HTTP show it only in each value; requiring it for every text timestamp would have made owners who store offsets state a zone that means nothing. An HTTP filter sends the local time with its offset, which is right whether the service applies or ignores the offset.

## The PostgreSQL guard and other roles

The guard tested only `docfed.writer`, which any session can set. It now also tests `SESSION_USER`; `CURRENT_USER` would admit a `SECURITY DEFINER` function. `GuardTest` has the further gaps that were closed: the guard's functions resolved operators through the caller's `search_path`, `GRANT ALL` includes `TRIGGER`, staged imports had no guard, a new partition could be truncated until the next start, and `ENABLE REPLICA TRIGGER` counted as enabled. Refusing a table with a `TRIGGER` grant would have stopped existing sources at the upgrade, so the node revokes it.

## Partial answers with an unverified id

With north unreachable and its id 3 also in read-only south, a partial answer joined south's header to the payments of north's document: 10 of the 14 cases in `UnverifiedIdTest` failed. Items without any reachable header were never returned.

Leaving out all of south's documents is simplest, but omits rows that south alone establishes, and empties every partial answer if all partitions are read-only. So only other sources' rows of those documents are unknown. The fetch discards them, and a last operator evaluates the filter again for those documents. It exists only with `allow_partial` and a read-only partition, where it costs one more header lookup for each window; that was not timed.

## Counts over partitions that share a key

Sources computed `count` and `sum`, so a key that two partitions held was counted twice, although a fetch refused it. Pushing the aggregate and fetching the keys beside it would move nearly as many rows, and read the owner's data at two times. The pushdown is instead skipped if a read-only partition can share a key with another. Its cost was not measured.

## Still open

- A unique index, exclusion constraint, column type or partition bound that appears between a change's check and its commit, and contradicts it, stops the source until the owner removes it.
- A PostgreSQL superuser or table owner who disables and enables the guard between two checks, replaces its functions, drops a partition or rewrites a column changes the data undetected. Each was tried. The `xmin` of the catalog rows would reveal them, but `pg_restore` changes it too, and every such event would need an acknowledgement; that was not built.

## One transaction for a document, and an id check that never refuses

An owner raised a header's total and a line in one transaction, and `total <> sum(lines)` matched in 109 of 262 runs: the header and the pushed sum were two subqueries.

| option | outcome |
|---|---|
| Hold one database transaction for the whole query | Rejected without measuring: it pins a connection for each query and page, and HTTP sources have none |
| Never push anything to a read-only source | Rejected without measuring: every search would be a scan |
| **Evaluate again on one fetch, only if the plan reads a source twice** | Chosen. The benchmark's mix reads each source once, so it pays nothing. Fetches of one round to one shard are merged, and a document that overflows a batch is fetched again alone |

The check for ids that two partitions share used to make every other partition relevant, so an outage of `south` refused `region = 'north'`. It now skips unreachable partitions, and runs once on the ids of an answer instead of on every reply. That deleted the tracking of unverified ids in partial answers.
The price is that an id which an owner reuses during that outage gets the other document's collections until both answer. It also costs a round of its own: 62 calls a search on 30 read-only ports, against 39 on managed ones. Sending the page's fetch to all partitions instead would save about 7.

## The resulting design

### The guard

The triggers accept a write only from a session that logged in as `user` and has set `docfed.writer`, whatever privileges another role has. So give docfed a login role of its own. They also cover the side tables and staged imports. Each start of the node defines them for the current `user`.

Each start also revokes `TRIGGER` on those tables from every role but the owner, and logs that. `GRANT ALL` includes this privilege, whose holder could replace the guard. Do not grant it again. A trigger's function runs in docfed's session, so let only the tables' owner own those functions.

### The owner's triggers and constraints

| The owner has | Result |
|---|---|
| A trigger that changes a mapped column, or skips, adds or deletes a row; a foreign key that cascades to rows outside the change | Every write is read back, and `docfed_check_row` watches the other rows. The amendment or import is refused with the field or column. Triggers may write unmapped columns and other tables, and also fire in the runs that are rolled back. |
| A rule | The table is refused. |
| A unique index other than the key | A prepared amendment reserves its values, also across a restart, and a staged import holds its own. Another amendment or import with one of them is `INVALID_REQUEST`. If an amendment is aborted, only its row can take the value until its intent expires, after at least 10 minutes. |
| An exclusion constraint | Likewise, but all its values count as one: while an amendment changes its columns, no other write may. |
| A foreign key between two documents | Likewise: a write that adds a reference and one that removes its target exclude each other. |

A write that holds such a value needs a majority of the replicas, so both of two.

### Changes between the check and the commit

After a change has passed its check, the owner may add a constraint or trigger, delete a row that the change refers to, refer to a row that it deletes, or lock one of its rows for more than 3 s. A commit cannot be undone, so the node stays `recovering` and names the cause. Nothing is lost: release the lock, drop the constraint or make it hold, and the node continues.

An owner who prefers availability can agree to `override_constraints: true`. The node then finds the objects that refuse the change, suspends only those within the change's transaction, and logs each at the level `ERROR`.

| The committed change is refused by | The node |
|---|---|
| A trigger or rule | skips it for this change. |
| A check or a foreign key | adds it again as `NOT VALID`, which still checks every later write. Correct the row that violates it, and run `ALTER TABLE ... VALIDATE CONSTRAINT`. |
| `NOT NULL` | replaces it with such a check. |
| A new unique index, exclusion constraint, column type or partition bound; a foreign key of a table that the user does not own, or of a partitioned table before PostgreSQL 18 | waits for the owner, as by default. |

### Paging of an HTTP service

| `paging` | Ends at |
|---|---|
| `{type: none}` | the first response |
| `{type: offset, parameter: skip}` | an empty page. `first` defaults to 0. |
| `{type: page, parameter: page, first: 1, monotonic: true}` | an empty page. `first`, 0 or 1, is required. |
| `{type: cursor, parameter: after, next: meta.cursor}` | a missing, null or empty cursor |
| `{type: link}` or `{type: link, next: links.next}` | no `rel="next"` in the `Link` header, or no URL in the body |

| Further key | Meaning |
|---|---|
| `total` | Where a response holds the number of records in all pages. If all pages agree on it, that many must arrive. |
| `monotonic` | Required for `page`, and for `offset` if a page other than the last has only one record. Asserts that the service adds records only at the end of its order, or never removes one. Any other service needs another type, since pages that do not overlap cannot reveal an insertion that undoes a deletion. |
| `page_size` | For `none`, `cursor` and `link`: the number of records in a full page. The `Link` header needs this or `total`. |

A scan returns every row that exists throughout it, or fails:

- **`offset` and `page`.** Deleting a record moves the later ones to earlier pages. So each offset overlaps the last page by one record, and after each page number the previous page is read again, which doubles the requests. If the records have moved or a row comes twice, the scan starts again, up to four times.
- **`cursor` and `link`.** A misspelled `next` would look like the last page. So a first page with records and no successor must prove that it is complete: `next` is present but null or empty, the page has fewer than `page_size` records, or `total` matches.
