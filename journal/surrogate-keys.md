# Items that refer to their header by a surrogate key

## Problem

A legacy header has a serial primary key, which its child tables hold, and a business key such as the MRN, which other sources share. Only a view in the owner's database could give the items that identity, and only in read-only mode.

## Read-only mode

The collection's relation becomes a join with the header, so every statement and value check works unchanged. A search starts from the header's table and tests its items by the surrogate key, which saves a second lookup of each header. That shortcut was written from the start, so its own gain was not measured.

`benchmarks/surrogate_keys.py` searches 1,000,000 headers with 3,000,000 items over HTTP, for 50 whole documents, with skewed values. It alternates the two clusters and compares all answers. The figures are the medians of three rounds of 60, on 4 cores of an overloaded machine, with PostgreSQL 15.

| filter | plain, ms | joined, ms | ratios |
|---|---|---|---|
| header field | 6.3 to 6.9 | 7.1 to 7.6 | 1.10, 1.12, 1.13 |
| header and item field | 5.6 to 6.1 | 5.7 to 6.2 | 1.01, 1.01, 1.00 |
| item field, 10 matches | 4.5 to 5.1 | 4.7 to 6.6 | 1.31, 1.05, 1.03 |
| item field, 300 to 30,000 matches | 6.8 to 7.6 | 10.3 to 12.4 | 1.62, 1.52, 1.42 |
| the same, with an index on `(field, reference)` | 4.6 to 5.9 | 8.7 to 16.4 | 2.77, 2.23, 1.91 |

The last row misses the target of 2. That index gives a plain table its matches in identity order, so it reads 50. No index of the owner's orders joined items by the header's identity. A live source's mirror has that order.

## Live mode

A change of an item has only the surrogate key. The mirror needs the identity that the header had *at that point of the stream*.

| option | verdict, by reasoning |
|---|---|
| Look the header up, and trust the result | Wrong if the key was reused or the identity updated since |
| Keep a map of all keys | Must be as of the log's position after a restart, so it needs a durable, replicated table of its own |
| Read each touched document again, and wait for a barrier | Steady writes touch further documents before each barrier, so no batch ever commits |
| Look up, read ahead to a barrier, and undo | Chosen: `JoinResolver`. It has no durable state |

A round has two states, idle and awaiting its barrier:

1. Hold back whole transactions, and wait until reads see them.
2. Read the identity of each reference that their items have, and the items of each reference that a header has gained.
3. Emit a barrier, and hold back all entries up to it.
4. Pass backwards from the barrier. Undoing a header's change sets or removes the identity of a reference.
5. Release the round's events.

Invariants:

- Every change that a lookup has seen precedes the barrier, and every change of the round precedes the lookup. A key without a later entry therefore has the looked-up value, and any other has the value from before its next entry. This needs both of a header's keys in its replica identity, and an immediate unique index on each.
- A header that loses or changes either key deletes all items of its earlier identity. The cascade's deletes follow it in the WAL, find no header and are dropped.
- A header that gains a key gets the items that exist at that point: orphans, children that were inserted first under a deferred key, or its own after an update of the identity. An item without a later entry has the looked-up values. The values of any other are unknown until that entry, so the commits before it are omitted, and the mirror skips those states. No foreign key is needed.
- A release ends between transactions. The first draft released every event that needs no lookup; with transactions that begin at the header, the session would never have been able to commit.

What cannot be proven resynchronizes: a `TRUNCATE`, the removal of a header whose identity is invalid, DDL on a join's column, and held entries beyond an eighth of the heap.

`JoinResolverTest` runs 300 seeds with four keys, owner's writes between all reads, lag and restarts, and compares the mirror with the join at every commit. It caught each of four injected defects: no omitted commits, no undo of a new key, no undo of an old key, and trusting a looked-up item that changes later.

One run on 4 busy cores had 1,000,000 headers and 2,000,000 items. `cluster up`, with the first load, took 29 s. At 1,000 transactions a second, each with two updates and a new document, six samples of the lag were 91 to 343 ms. An update of 800,000 items exceeded the 256 MiB for held entries, and appeared after 43 s by a resynchronization. The item count and sum equalled the database's after both.

Two weaknesses make the source stale, though never wrong. An owner who updates identities and then those documents' items without pause can postpone commits. And the backlog that builds up while a resynchronization commits can exceed the limit again; the node then needs a larger heap. Neither was observed.

## Amendments of a live source

An amendment of an item already locks its header, and writes a new header before its items. So each statement can find the surrogate key by a subquery, and the owner cannot change it meanwhile. Three mappings would break that, and are refused: a field on the items' column, a settable field on the header's column, and a header part that a document may lack.

## MySQL and MariaDB

They use the same resolver, with one further entry. InnoDB's `ON DELETE CASCADE` removes items without events, so a lookup cannot show what a header had before its delete. The commits between a header's gain of a key and such a cascade are omitted. Without that rule, `JoinResolverTest` fails.

Only integer columns can be joined, because the resolver compares cells, and a collation equates different ones. An XA transaction's id may be in use again when a round wants to see its commit, so the round waits for the later prepare in the log instead of blocking. `HeaderJoinTest` requires every commit of a lagging stream to be a state that the real server's join has had.

## Not built

MySQL sources with a join have no amendments.

A managed source is refused when its mapping is read. It would need the key in its guards, checksums, staged loads and backups, and its replicas would draw different serial numbers.

## Integer ids and partitioned headers

An independent tester found a search by an indexed item field 3.4 to 6.3 times as slow under a header with `integer` ids, or one that is partitioned by date. The join cast the header's id to `bigint`, so the planner could not go from the items' index to the header's. The items' relation also tested for the header again. Two integers are now compared without a cast, and that test is omitted under a header. The two changes were measured only together, in single runs on a loaded machine, with 500,000 documents:

| Header | Median before, against plain `bigint` tables | After |
|---|---|---|
| `integer` ids, managed | 36.2 against 8.1 ms | 6.7 against 6.6 ms |
| Partitioned by date, read-only | 3.4 to 4.6 times | 14.3 against 10.4 ms |

`IndexUsageTest` read 500,100 rows for ten such searches before.
