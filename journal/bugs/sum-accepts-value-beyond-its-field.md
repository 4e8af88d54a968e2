# A sum included values that their field cannot hold

**Found by** a model reader of public reports about similar tools.

**How it showed.** A read-only `numeric` column was mapped to INTEGER and held 9e10. Selecting it gave `SOURCE_ERROR`, but a sum over a document's items included it. Two values of 0.5 summed to 1 in the same way.

**Cause.** Only the sum was tested for a fraction. `ValueCheck` looked for values out of range only in the fields of filters.

**Fix.** `NumberColumn.getSum` adds NaN for each value that does not fit, unless the column's type excludes one.

**Test.** `ValueCheckTest.sumReportsValueThatDoesNotFit`, whose five cases failed without the fix.
