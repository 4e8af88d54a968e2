# source inspect joined items to the wrong documents

`postgres/inspect-joins-wrong-column`

**Found by** a model tester of the PostgreSQL store.

**How it showed.** The items' foreign key referred to a unique `order_number`, and the identity was `id`. The draft joined the reference to `id` without a note, so one customer's order showed another's item.

**Cause.** `DatabaseInspector` accepted any foreign key to the header, and without one any column with the name of the identity.

**Fix.** A foreign key must refer to the identity, or the table is left out with a note. So is a table whose column of that name is its own unique key. A reference that is chosen by name, or among several foreign keys, gets a note.

**Test.** `DatabaseInspectorTest.joinsOnlyOnAReferenceToTheIdentity`.

**Cost.** None.
