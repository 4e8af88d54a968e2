# Mapped columns that the database computes

## Problem

`config check` approved a managed source with a mapped generated column, or with an `updated_at` that a trigger sets. Every amendment then failed, and the field could not be removed again. Options without numbers were rejected by reasoning, and not built.

## Generated columns

| option | verdict |
|---|---|
| Refuse the mapping | Leaves the sources that have one without amendments |
| Write the other columns, and compare the generated one with the commit | Chosen. An amendment that does not affect it commits, and the refusal of one that does names the value to set |
| Have the source return the computed values, and put them in the commit | What users want. Built later as `computed_fields`, see below |

## Triggers

A time that a trigger sets differs between the dry run, the apply and each replica, so no commit can hold it unless the field is declared as computed.

| option | verdict |
|---|---|
| Update one row and roll it back | Exact for that row, but the check promises not to write, and would fire the owner's triggers. It says nothing about an empty table, or a trigger with `WHEN (OLD.* IS DISTINCT FROM NEW.*)` |
| Fail for every mapped column that a trigger assigns | Refuses `NEW.code := upper(NEW.code)`, which works |
| Read the trigger's source. Fail if it assigns a time or a serial number to a column that it never reads, and otherwise warn | Chosen |

This is a prediction, and misses triggers in other languages and dynamic assignments. The dry run still refuses their changes.

The node does not refuse such a table when it opens it, and the check only warns of one that is managed already. Otherwise the backup of such a source could not be restored, nor its file be edited.

## Declared computed fields

The mediator holds back an amendment's changes for such a source, and sends them to every replica. The first to answer has run them and rolled them back, and returns them with the computed columns read back. They then take the usual path of prepare and commit.

Invariant: a database stores exactly the values of the commit. The computation only proposes them. The prepare's dry run and each apply still compare the rows with the commit, so a wrong proposal is a refusal. A proposal reads the document at or after the amendment's snapshot, and a later change of that document fails the commit as before. Such amendments are never batched, since the database lacks the batch's earlier members.

The owner's triggers fire again in each apply, replay and replica, with another `now()`:

| option | verdict |
|---|---|
| Disable the owner's triggers for the apply | Takes a table lock for each write, and loses their audit rows |
| `session_replication_role` | Needs a superuser, and disables foreign keys too |
| Correct the row with a second UPDATE | Fires the trigger again |
| Two triggers, first and last by name, that save and restore the columns | Chosen. The owner's AFTER triggers see the commit's values, and imports and restores keep theirs |

An item's trigger that adds to the header's total would count twice, because the commit sets the total too. Outside the computation, the pair therefore undoes every nested update of a header's computed columns. That would silently drop a trigger's effect on another document, so the computation refuses it.

| How the mediator knows the fields | verdict |
|---|---|
| From the catalog | A default does not say whether an officer may set the column, and triggers can only be guessed |
| A list in the file | Chosen. `source inspect` drafts it |

The fields must be nullable. A request is checked for required fields before it is routed, and another partition may not compute them. The cost is that `top_k` cannot order by one.

The cost of the further round trip was not measured. Sources without the list pay nothing.

## Values that depend on other documents

A computed value must be the one that serial execution in commit order gives. A counter or `max(n) + 1` broke that.

| option | verdict |
|---|---|
| Compute twice, and compare | Fails for every `now()` |
| Compute on top of the intents | Those may abort, or commit in another order |
| Let the log reject a commit after any other of the shard | Exact, but a new decision of the log, and the losers starve |
| Take turns from the computation on | A preview computes too, and would hold the turn without ever preparing |
| Admit a prepare only without another intent, and without a commit since its snapshot | Chosen. It changes no call: a mediator of any release computes again after `SNAPSHOT_EXPIRED` |

Two such amendments need majorities, so one replica sees both. `ComputationQueue` orders the waiting ones by their first snapshot and their id, on which replicas agree, and the first keeps its priority for a second while it is computed again.

`ComputationInputs` decides from the source of the reachable functions whether this is needed. It overestimates: an item's trigger that updates its own header names a table too.

Costs: such a shard commits one amendment for each round of read, computation, prepare, commit and apply, and computes each twice under contention. An abandoned intent, or two amendments that each hold one of two replicas or sources, delay it until a fence, 3 to 5 seconds later. With two replicas, two mediators and 16 clients on an overloaded machine, one run committed 18 creates a second.

That run found a gap in the first version: a mediator reused its early read, and computed at that older snapshot while it prepared at the newer one. One of 400 creates then hit a unique index. `SourceReader.isValidAt` now excludes that, and `ComputationSnapshotTest` failed before.
