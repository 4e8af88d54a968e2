# A text field over another type changed values, or blocked amendments

**Found by** a model tester of live sources.

| How it showed | Cause | Fix |
|---|---|---|
| "1.005" was acknowledged, and stored as "1.01" in a `numeric(30,2)`. `time(0)`, `name` and `bytea` changed values too | A live source binds its columns as a read-only one does, and took the difference for a trigger's effect | Before the write, each literal is cast to the column's type, and must print as it was sent. Arrays and codes too |
| Outside UTC, each amendment of a row with a `timestamptz` got 409. So did one with an XML declaration | Capture prints values with fixed settings, and the locked rows were read with the owner's | `OutputSettings` switches the settings around that query, so triggers keep the owner's |

**Cost.** Sources with such a column make up to four more calls for each read or written column. Equal values in another spelling, such as "1.5", are refused too.

**Tests.** `LiveExactValueTest.refusesTextThatItsColumnWouldChange` and `amendsARowWhoseTextDependsOnTheOwnersSettings`, which failed before.
