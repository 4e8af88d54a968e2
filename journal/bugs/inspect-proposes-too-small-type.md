# `source inspect` proposed types that did not hold their columns' values

**Found by** a model reader of public reports about similar tools.

**How it showed.** `numeric(5,-3)` became DECIMAL(5,0), and `numeric(2,5)` DECIMAL(2,2). Queries of the drafted source failed. So did those of floats, wider numerics, NaN and infinite dates.

**Cause.** The scale was clamped to the precision, and a column without a small enough precision got 18 digits on trust.

**Fix.** `TypeProposal` derives the integer digits and the scale separately. Where the definition proves nothing, one scan of the table measures the stored values, and a column that no type holds becomes text, with a note.

**Rejected.** Text for every column that allows more than 18 digits, without a scan: `numeric(19,4)` and `numeric` are the usual types of money, which could then not be summed. The price is that a later, larger value fails the queries that read it. The draft's note says which columns allow one.

**Test.** `DatabaseInspectorTest.proposesTypeThatHoldsEveryValue`, of which 15 cases failed without the fix.
