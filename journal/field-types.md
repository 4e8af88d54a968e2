# DOUBLE, JSON and array fields

## Problem

Legacy tables have `double precision`, `jsonb`, array and `money` columns. They could be mapped only as text of a read-only source. Every store, the log, the views, backups and the wire know two stored values: a long and a string. Options without numbers were rejected by reasoning, and not built.

## Stored values

| option | verdict |
|---|---|
| A new tag and Java class for each type | The commit format has room for it, but each codec, column, index, summary and checksum would need three more cases |
| All three as canonical text | No change below the planner, but a range on a DOUBLE would scan |
| DOUBLE as a long in PostgreSQL's order, JSON and arrays as JSON text | Chosen. No file format changes, a DOUBLE gets every index, and an answer copies the text |

The cost is that stored equality is no longer SQL's: -0 and 0 are two longs, and `1.5` and `1.50` two JSON texts. Turning -0 into 0 on input was rejected, because a restore would then change the owner's rows. So:

- The planner turns `= 0` into both longs, and never makes a filter of a JSON or array field.
- A scan in the order of a DOUBLE reads all ties of its last value, and the mediator sorts them.
- Sources and views group by stored values, and the mediator merges their groups by SQL values, as it did before.
- Sums of DOUBLE and extremes of arrays are not pushed down.

## PostgreSQL

The owner's `extra_float_digits`, `DateStyle` and `TimeZone` apply in docfed's sessions, and change the text of floats and of arrays. Queries therefore format each element with `to_char` or `to_json`. The result is what the replication stream prints, so one decoder reads both.

A `real` could widen as PostgreSQL's cast does, to 0.10000000149011612. Comparisons would then equal the database's, but its output would not, and an amendment could not set 0.1. It reads as its shortest text instead, and each bound is rounded to the next float, so the index still serves.

`money` is read through `numeric`, but compared as `money`, since only that uses its index. Its text depends on `lc_monetary`. The stream's decoder takes only the digits and the sign, and the scale comes from the catalog query.

## What the comparison with PostgreSQL found

- `tags = '{red}'` matched nothing. The plan cache turns a literal into a parameter, and the binder took every array in a slot for the set of an `ANY`.
- From reading: the parser of array text dropped Unicode spaces around an element, which PostgreSQL does not quote.

## Not built

Filters on JSON and arrays in sources, such as a GIN index would serve. They need a new kind of filter in every store.

## A larger scale in one edit

Not built. Commits, mirrors, views and backups store a `DECIMAL` unscaled, so keeping its history needs a conversion by definition version in every reader. The cheap variant gives the field a new position in one edit, and reads its columns again. It was rejected by reasoning: a node that already runs the new definition omits the dropped position from the commits that it has yet to apply, so an acknowledged value would silently be replaced by the column's older one. Two edits at least make the operator confirm that the values are discarded.
