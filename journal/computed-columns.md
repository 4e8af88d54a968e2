# Mapped columns that the database computes

## Problem

`config check` approved a managed source with a mapped generated column, or with an `updated_at` that a trigger sets. Every amendment then failed, and the field could not be removed again. Options without numbers were rejected by reasoning, and not built.

## Generated columns

| option | verdict |
|---|---|
| Refuse the mapping | Leaves the sources that have one without amendments |
| Write the other columns, and compare the generated one with the commit | Chosen. An amendment that does not affect it commits, and the refusal of one that does names the value to set |
| Have the source return the computed values, and put them in the commit | What users want. The mediator streams changes to the log before the prepare, so it needs a round trip before that, and must know which fields are computed. Not built |

## Triggers

A time that a trigger sets differs between the dry run, the apply and each replica, so no commit can hold it.

| option | verdict |
|---|---|
| Update one row and roll it back | Exact for that row, but the check promises not to write, and would fire the owner's triggers. It says nothing about an empty table, or a trigger with `WHEN (OLD.* IS DISTINCT FROM NEW.*)` |
| Fail for every mapped column that a trigger assigns | Refuses `NEW.code := upper(NEW.code)`, which works |
| Read the trigger's source. Fail if it assigns a time or a serial number to a column that it never reads, and otherwise warn | Chosen |

This is a prediction, and misses triggers in other languages and dynamic assignments. The dry run still refuses their changes.

The node does not refuse such a table when it opens it, and the check only warns of one that is managed already. Otherwise the backup of such a source could not be restored, nor its file be edited.
