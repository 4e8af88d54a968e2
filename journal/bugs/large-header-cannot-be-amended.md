# A row above 8 MiB could be created, but not amended

`leads/large-header-cannot-be-amended`. Found by a model tester who followed earlier leads.

**How it showed.** A document with nine `VARCHAR` fields of almost 1 MiB was created. Every later amendment got 413: a log entry has 18864194 bytes, the limit is 16777216.

**Cause.** A commit holds the header, and each changed item, before and after in one log entry.

**Fix.** A row with more than 7.5 MiB of text is refused by `create`, `set`, `insert`, `upsert` and imports, unless it was already that large and does not grow. Logging only the changed fields would lift the limit, but needs a new format. A batch now counts its members' reasons towards its size too.

**Test.** `RowSizeTest`.

**Cost.** A new limit. A stored or adopted header above 8 MiB still accepts only an amendment that shrinks it, or a `drop`.

The script's control, which amends a header of 7 MB, got 202 `pending` in 2 of 3 runs on a heavily loaded machine, and in 1 of 2 runs before the fix. That was not investigated.

## Adopted rows

**How it showed.** A model developer adopted a header of 9 MB from PostgreSQL and from MongoDB. Setting a short field got 413.

**Fix.** `RowChange` encodes the after-image of a large update as its difference from the before-image. A row that already exceeds 7.5 MiB may grow to 14 MiB, so that a `drop` still fits. The MongoDB store allows the same, and refuses a change that its journal could not hold. This replaces the restriction under "Cost" above.

**Test.** `LargeAdoptedRowTest`, which failed without the fix.

**Cost.** A new tag in the encoding of changes, which earlier builds cannot read. Their encoding is still read. An adopted row above 16 MiB fits no log entry, so it can be neither amended nor dropped.
