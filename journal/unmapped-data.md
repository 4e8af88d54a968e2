# Unmapped data that an amendment would destroy

## Problem

[A move deleted unmapped columns and attachments](bugs/move-destroys-unmapped-data.md), and the preview of a drop did not mention them. Options without numbers were rejected by reasoning, and not built.

## Carry or refuse

| option | verdict |
|---|---|
| Carry the data in the commit | The target may be another kind of store, or have other columns. Surrogate keys of attachments collide, and a trigger's deletes cannot be inverted. The commit log would hold data that no policy covers |
| Refuse every move between tables that have an unmapped column or a cascade | Refuses documents that have no such data |
| Refuse if this document has such data | Chosen |

## Finding what a delete reaches

| option | verdict |
|---|---|
| Walk the foreign keys in the catalog, and count the referencing rows | Needs `SELECT` on the owner's other tables, and a recursive join for cycles. It misses triggers, which legacy schemas often use instead of cascades |
| Apply the change in the rolled-back transaction, and compare `pg_stat_get_xact_tuples_deleted` and `_updated` of all tables | Chosen. It is exact for cascades and triggers, and needs no privilege. It runs only if the tables have a trigger or a referential action |

The counters include earlier transactions of the session that it has not reported yet, so they are read twice. They need `track_counts`, which autovacuum needs too; without it the check fails and says so. A foreign table has no counters, so [the lock that a write takes on it](bugs/trigger-deletes-foreign-rows.md) counts as an effect. A trigger's write to a mapped column of another source's table is refused by that table's row trigger, which `TriggerReachTest` shows. Columns are compared as text, since `json` has no equality. A volatile default is not evaluated, so that no sequence advances, and its column always counts.

## What the first version missed

A model tester broke it within an hour, in four ways. Each is now a case of `UnmappedDataTest`.

| first version | what it lost | now |
|---|---|---|
| Deferred triggers did not run, because a deferred constraint could refuse a part of an amendment | The rows that one deleted | They run. Such a constraint can wrongly refuse a move of single items, or the preview of more than 1 MiB, which loses nothing |
| A value that equalled the old table's default was no data, so that `archived = false` refused no move | `EUR` became the new table's default, `GBP` | The mediator asks the new table for its defaults, and they must be equal |
| A trigger's update of another table refused no move, so that a table of totals blocked none | A trigger set a reference to NULL. The counters cannot tell that from a total | Every effect refuses the move. A table of totals therefore blocks moves |
| Updates of mapped tables were taken for the amendment's own | A trigger cleared an unmapped column of the updated row, and the preview was empty | The unmapped values of updated rows are compared before and after |

## Where the check runs

The source cannot tell a move from a drop: both are deletes. Marking moves in the commit would have changed its format for a check that precedes the commit. So the mediator sends a call of its own, only for rows that leave a managed database. Other amendments pay nothing. The call names a whole fragment with `RowChange.deleteAll`, so its size does not grow with the document, and it precedes the upload of chunks.

A prepare needs one of two replicas, but the owner's attachments may exist in only the other's database. So a move needs all replicas' answers. A preview uses those that answer, because the console commits nothing without one.

## A row that arrives after the check

The owner can add an attachment between the check and the write, and [the cascade deleted it](bugs/move-deletes-late-attachment.md).

| option | verdict |
|---|---|
| Hold locks until the commit | [Rejected before](owners-data.md#a-committed-change-that-the-owners-tables-refuse) |
| Copy the reached rows to a side table | Needs `SELECT` on them, and cannot follow a trigger |
| Mark moves in the commit | A replay into an older dump would stop at every attachment that the owner has since removed on purpose |
| Check again before the write | Leaves a shorter race |
| The check leaves a journal record under the request's hash, and the write of that commit compares the counters around its own deletes | Chosen. The cascade then acts like a restricting key: the node waits, and loses nothing |

The record costs a move one flush at each replica, and expires at the horizon.

## Live sources

Their tables have no row trigger, and [five kinds of effect went unseen](bugs/live-amendment-destroys-unshown-data.md).

| Effect of a trigger or a cascade | Chosen | Rejected, and why |
|---|---|---|
| Deletes an item that the amendment does not name | refused, as in a managed database. The officer can name it | Adding it to the amendment: its unmapped columns, the user's hidden collections and the rule for moves would each need a second check |
| Writes a row outside the view, or a table in another source's publication | refused | Listing it as unmapped data: another source would capture it later, and a snapshot would hold half of the transaction |
| Updates or inserts a row of the document | part of the amendment. The preview shows what the database has stored | Refusing it excludes a header's total |
| Replaces an unmapped value of another row of the document | listed. All remaining rows are compared, up to 10,000 of a table, in managed databases too | |
| Deletes a row that arrived after a move's check | `MoveGuard` observes the real deletes, and the amendment is refused | Row locks stop only inserts that have a foreign key |

Sequences advance just before the prepare, because a rollback does not undo that, and a preview must not use up the owner's ids.
