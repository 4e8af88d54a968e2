# A prepared write rounded values to a field's former type

Fixed. Model testers of the core and of clients found it independently.

**How it showed.** After `DECIMAL(8,2)` had been dropped and added as `DECIMAL(10,4)`, a pooled connection's `UPDATE` stored 1.2345 as 1.23. Separately, every write of a `DECIMAL(6,2)[]` field got 0A000.

**Cause.** A write is translated to a query with a cast for each field, once, when it is prepared. For the array, that cast is one that the engine does not have.

**Fix.** Each attempt translates the statement again if the schema has changed. If that changes its columns, or an inferred parameter type other than an integer, it gets 0A000 before any commit, because the values have already been decoded. An array is cast to `numeric[]`.

**Test.** `DefinitionTest.preparedWriteConvertsValuesToTheActiveTypes`.
