# MongoDB and HTTP on one scanning store

## Problem

A store answers five kinds of subquery exactly. MongoDB and HTTP services differ from the engine in collation, number types and what they can filter, and a value that does not fit must be an error, never a missing row.

## Choice

Each implements only "scan at least these rows, in order". `ScanningStore` tests every row again, and does the joins, top-k, counts and sums. Pushdown then only has to be a superset.
The alternative, one aggregation pipeline for each subquery, would move fewer rows for counts and sums, but its exactness would rest on each operator's type rules. It was not built, and no speed was measured.

## What MongoDB forced

| Fact | Consequence |
|---|---|
| A comparison skips values of another type | A read-only filter is ORed with "wrong type, missing or unknown code". A managed database is checked once instead, which keeps index order. |
| The double 0.1 is not the decimal 0.1 | Bounds reach to just inside the neighbouring stored values. Half a unit, the first choice, still skipped 0.104 for `> 0.10`. |
| Sorting mixes types | A sort only estimates the top-k bound; a range query then gives the answer. |
| A transaction cannot hold an import | The copy is repeatable, and hidden by import position until a small transaction commits. |
| A document holds 16 MiB | Nested arrays are read-only: a committed amendment could otherwise be impossible to apply. |

## What the first version got wrong

A second model read the store against MongoDB's documentation, and the fault test killed its node. They found:

- `mongorestore` recreates the guard validator, which then rejects the restored rows, while the side collections load. The store opened at its old position with no rows. The state now holds row counts.
- `$set` fails below a null parent, `$merge` refuses a partial index, and a capped collection was accepted. Each could have stopped a source after a commit.
- NaN passed neither a range nor the type test, and was dropped.
- A killed node's transaction kept its locks, and the restart took 70 s. A node now aborts its predecessor's session.
- Guava's `RateLimiter` allows a second's burst, so twice the rate in one second. Requests are now spaced evenly.

## The resulting design

### MongoDB queries

Filters, id sets, id ranges and projections are pushed down, except filters on numbers and dates that are stored as `string` without a `format`. Every returned row is tested again.
Counts and sums are computed in the source node from the returned rows. A timeout becomes the operation's time limit, and a cancellation kills the operation.

On a replica set or a sharded cluster, from MongoDB 5.0 on, a subquery to a read-only source reads one majority-committed snapshot. On a standalone server or with a capped collection it may see part of an owner's writes, and `config check` warns of that.

Strings are compared with the `simple` collation, whatever the collection's default, so only indexes with that collation are used for them.
Index the identity followed by the key, and each filtered field followed by the identity.

MongoDB's comparisons skip values of another type. A read-only source therefore also asks for the rows whose filtered value has the wrong type, is missing though required,
is not finite, or is an unknown code. A range also selects the values between its bound and the next valid one, and a date selects its whole day. Such rows fail the query with `SOURCE_ERROR`, naming the source and the field. So does a row whose identity has the wrong type, if it matches the filters and the subquery has no list of ids or names its id. MongoDB may have to sort the matches of such a query before it returns the first.

### Managed MongoDB

Without `read_only`, all writes go through amendments and imports. The server must be a replica set, of one member or more. The source has one shard and one replica: replicate it in MongoDB.
The user needs the roles `readWrite` and `dbAdmin` on the database.

On first use the node checks every existing document against the view, and then:

- creates missing collections, and a unique index `docfed_key` on identity and key unless there is one;
- adds a validator that refuses inserts and updates of other clients. An earlier validator of yours still applies, with its level and action: an amendment or import that fails it is `INVALID_REQUEST`;
- creates `docfed_SOURCE_state`, `_journal`, `_versions`, `_loads` and `_checkpoint`. Your documents get no further property, and keep those that the view does not map. A document that docfed inserts has an `_id` that is derived from its identity and key.

It refuses views; capped, expiring and time series collections; TTL indexes; and unique indexes that have a collation or lack the identity and key. Each could reject or delete a committed change.

Each write is one transaction, journaled on a majority. Queries that need the source wait while it applies an amendment, which takes tens of seconds for the `drop` of 500,000 items. An import is staged in collections of its own, copied inside the server, and hidden until it is complete.

### Other clients' writes

A validator cannot refuse a delete, a drop or a client that bypasses validation. So the node follows the database's change stream, and returns a subquery's answer only once the stream has passed the time of its last read with no such write. It stores its progress in `docfed_SOURCE_checkpoint`, which extends this to the time while the node is down.

Withhold the `remove` and `bypassDocumentValidation` privileges from other users, since such a write stops the source.
